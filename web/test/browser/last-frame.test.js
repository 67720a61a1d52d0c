/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { IS_FIREFOX } from "../support/browser.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

test("a canvas that was drawn before its capture is sent, and one without a context gets none", async () => {
  const options = { kinds: [], standby: false };
  const [tutor, student] = [await fixture.joinRoom("tutor", options), await fixture.joinRoom("student", options)];
  const hasFreeContext = await tutor.page.evaluate(async () => {
    const { LocalTrack } = await import("@wovenleaf/rsfu");
    const [slide, unused] = [1, 2].map(() => document.body.appendChild(document.createElement("canvas")));
    Object.assign(slide.getContext("2d"), { fillStyle: "#00ff00" }).fillRect(0, 0, slide.width, slide.height);
    for (let count = 0; count < 3; count++) await new Promise(requestAnimationFrame);
    await application.session.publish(new LocalTrack(slide.captureStream().getTracks()[0], { kind: "screen" }));
    await application.session.publish(new LocalTrack(unused.captureStream().getTracks()[0]));
    return unused.getContext("bitmaprenderer") !== null;
  });
  assert.ok(hasFreeContext);
  await student.waitForEvent({ type: "published" });
  await waitUntil("the element shows the slide", () =>
    student.page.evaluate(() => application.findPlayer("screen").readPixel()[1] > 200),
  );
});

test("a displayed, transferred canvas that was drawn before its capture is sent, unless the browser refuses the capture", async () => {
  const options = { kinds: [], standby: false };
  const [tutor, student] = [await fixture.joinRoom("tutor", options), await fixture.joinRoom("student", options)];
  const published = tutor.page.evaluate(async () => {
    const { LocalTrack } = await import("@wovenleaf/rsfu");
    const slide = document.body.appendChild(document.createElement("canvas"));
    slide.context = Object.assign(slide.transferControlToOffscreen().getContext("2d"), { fillStyle: "#00ff00" });
    slide.context.fillRect(0, 0, slide.width, slide.height);
    for (let count = 0; count < 30; count++) await new Promise(requestAnimationFrame);
    await application.session.publish(new LocalTrack(slide.captureStream().getTracks()[0], { kind: "screen" }));
  });
  if (IS_FIREFOX) return assert.rejects(published, /Capture stream not supported/);
  await published;
  await student.waitForEvent({ type: "published" });
  await waitUntil("the element shows the slide", () =>
    student.page.evaluate(() => application.findPlayer("screen").readPixel()[1] > 200),
  );
});

test("an element keeps its last frame while its failed link has no successor", async () => {
  const relay = await fixture.startRelay();
  const [, student] = await fixture.joinPair({ relay, standby: false });
  relay.isDown = true;
  // ICE reports this failure by itself only after 15 s.
  await student.page.evaluate(() => {
    Object.defineProperty(application.connections.at(-1), "connectionState", { value: "failed" }).onconnectionstatechange();
  });
  await sleep(3000);
  assert.equal(await student.page.evaluate(() => application.findPlayer("video").element.srcObject.active), true);
  relay.isDown = false;
  await student.waitForPlayback(2);
  assert.equal(await student.page.evaluate(() => application.findPlayer("video").blankFrameCount), 0);
});
