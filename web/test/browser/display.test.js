/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { IS_FIREFOX } from "../support/browser.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const [RED, BLUE] = ["red", "blue"];

// Without a test, the runner would start the fixture and never stop it.
const fixture = IS_FIREFOX ? undefined : useFixture();

/** Publishes a track whose frames come from `globalThis.createFrame`, after the tutor has subscribed to a video. */
async function publishGeneratedFrames(defineFrames) {
  const student = await fixture.joinRoom("student", { kinds: ["video"] });
  const tutor = await fixture.joinRoom("tutor", { kinds: [] });
  await tutor.waitForPlayback(1);
  await tutor.page.evaluate(defineFrames);
  await tutor.page.evaluate(async () => {
    const { LocalTrack } = await import("@wovenleaf/rsfu");
    const generator = new MediaStreamTrackGenerator({ kind: "video" });
    const writer = generator.writable.getWriter();
    setInterval(() => writer.write(globalThis.createFrame(Math.round(1000 * performance.now()))), 50);
    await application.session.publish(new LocalTrack(generator));
  });
  await student.waitForPlayback(1);
  return { tutor, student };
}

/** Returns whether the played picture is upright, and the colors near its top left and bottom right corners. */
function describePicture(participant) {
  return participant.page.evaluate(() => {
    const { element } = application.findPlayer("video");
    const context = new OffscreenCanvas(8, 8).getContext("2d");
    context.drawImage(element, 0, 0, 8, 8);
    const colors = [1, 6].map((offset) => [...context.getImageData(offset, offset, 1, 1).data.slice(0, 3)]);
    return { isPortrait: element.videoHeight > element.videoWidth, colors };
  });
}

async function waitForPicture(participant, isPortrait, ...colorNames) {
  let picture;
  await waitUntil("the picture is turned", async () => {
    picture = await describePicture(participant);
    const names = picture.colors.map(([red, , blue]) => (red > blue ? RED : BLUE));
    return picture.isPortrait === isPortrait && names.join() === colorNames.join();
  }).catch((error) => assert.fail(`${error.message}: ${JSON.stringify(picture)}`));
}

// Firefox has neither a track generator nor the two header extensions.
if (!IS_FIREFOX) {
  test("frames with a rotation play upright, also when it changes and after a crash", async () => {
    const { tutor, student } = await publishGeneratedFrames(() => {
      const context = new OffscreenCanvas(320, 180).getContext("2d");
      Object.assign(context, { fillStyle: "red" }).fillRect(0, 0, 160, 180);
      Object.assign(context, { fillStyle: "blue" }).fillRect(160, 0, 160, 180);
      globalThis.rotation = 90;
      globalThis.createFrame = (timestamp) => new VideoFrame(context.canvas, { timestamp, rotation: globalThis.rotation });
    });
    await waitForPicture(student, true, RED, BLUE);
    for (const [rotation, ...expected] of [
      [180, false, BLUE, RED],
      [0, false, RED, BLUE],
      [270, true, BLUE, RED],
    ]) {
      await tutor.page.evaluate((rotation) => (globalThis.rotation = rotation), rotation);
      await waitForPicture(student, ...expected);
    }

    await Promise.all([tutor.waitForStandby(), student.waitForStandby()]);
    const { owner, epoch } = await fixture.cluster.getRoom(fixture.room);
    await fixture.cluster.runNodeAction(owner, "kill");
    await student.waitForEpochAfter(epoch);
    await student.waitForPlayback(1);
    await waitForPicture(student, true, BLUE, RED);
  });

  // With three, a still screen's base frames are 4 s apart, and a receiver requests a keyframe after 3 s.
  test("a screen has two temporal layers", async () => {
    const tutor = await fixture.joinRoom("tutor", { kinds: ["screen"], standby: false });
    const mode = await waitUntil("the screen is encoded", () =>
      tutor.page.evaluate(async () => {
        const report = await application.connections[0].getStats();
        return [...report.values()].find(({ type, framesEncoded }) => type === "outbound-rtp" && framesEncoded > 0)
          ?.scalabilityMode;
      }),
    );
    assert.equal(mode, "L1T2");
  });

  test("BT.709 frames keep their colors", async () => {
    const { student } = await publishGeneratedFrames(() => {
      const [codedWidth, codedHeight] = [320, 180];
      const pixelCount = codedWidth * codedHeight;
      // These values are red 11, green 182 and blue 17 in BT.709, and 24, 211 and 17 in BT.601.
      const planes = new Uint8Array(1.5 * pixelCount).fill(131, 0, pixelCount).fill(73, pixelCount);
      planes.fill(59, 1.25 * pixelCount);
      const colorSpace = { primaries: "bt709", transfer: "iec61966-2-1", matrix: "bt709", fullRange: false };
      globalThis.createFrame = (timestamp) =>
        new VideoFrame(planes, { format: "I420", codedWidth, codedHeight, timestamp, colorSpace });
    });
    // The encoder's quantization shifts green least.
    const [color] = (await describePicture(student)).colors;
    assert.ok(Math.abs(color[1] - 182) <= 10, `the color is ${color}`);
  });
}
