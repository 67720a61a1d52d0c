/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { measureOwnerFault } from "../support/faults.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

/** Stops the camera and opens the next one a second later, as a phone does. The next one is a green canvas. */
function switchCamera({ page }, size) {
  return page.evaluate(async (size) => {
    const openCanvas = async () => {
      await new Promise((resolve) => setTimeout(resolve, 1000));
      const canvas = Object.assign(document.createElement("canvas"), size);
      const context = Object.assign(canvas.getContext("2d"), { fillStyle: "#00ff00" });
      setInterval(() => context.fillRect(0, 0, canvas.width, canvas.height), 50);
      return canvas.captureStream().getTracks()[0];
    };
    application.localTracks.video.source.stop();
    await application.localTracks.video.replaceSource(openCanvas());
  }, size);
}

function waitForGreenVideo(student, height) {
  return waitUntil(`the element shows ${height} green rows`, async () => {
    const [red, green, blue] = await student.page.evaluate(() => application.findPlayer("video").readPixel());
    return green > 200 && red + blue < 100 && (await student.getInboundStats("video")).frameHeight === height;
  });
}

function countSentBytes({ page }, kind) {
  return page.evaluate(async (kind) => {
    const stats = [...(await application.localTracks[kind].getStats()).values()];
    return stats.reduce((sum, { type, bytesSent }) => sum + (type === "outbound-rtp" ? bytesSent : 0), 0);
  }, kind);
}

test("replaceSource keeps the track, and its source and statistics follow a crash", async () => {
  const pair = await fixture.joinPair();
  const [tutor, student] = pair;
  await student.setVideoStyle("height: 360px");
  await switchCamera(tutor, { width: 640, height: 360 });
  await waitForGreenVideo(student, 360);
  for (const participant of pair) await participant.waitForStandby();
  await measureOwnerFault(fixture, pair, "kill");
  await waitForGreenVideo(student, 360);
  for (const kind of ["audio", "video"]) {
    const startCount = await countSentBytes(tutor, kind);
    await waitUntil(`the statistics of ${kind} advance`, async () => (await countSentBytes(tutor, kind)) > startCount);
  }
  for (const participant of pair) await participant.assertContinuity();
});

test("replaceSource keeps a mute until the unmute", async () => {
  const [tutor, student] = await fixture.joinPair();
  const setMuted = (muted) =>
    tutor.page.evaluate((muted) => application.session.setMuted(application.localTracks.video, muted), muted);
  await setMuted(true);
  await switchCamera(tutor, { width: 320, height: 180 });
  assert.equal(await tutor.page.evaluate(() => application.localTracks.video.muted), true);
  assert.deepEqual(await tutor.listActiveRids("video"), []);
  await setMuted(false);
  await waitForGreenVideo(student, 180);
});

test("both participants learn who speaks, and an open microphone without sound does not count", async () => {
  const pair = await fixture.joinPair();
  const gains = [];
  for (const { page } of pair) {
    const gain = await page.evaluateHandle(async () => {
      const context = new AudioContext();
      const [oscillator, gain] = [new OscillatorNode(context), new GainNode(context, { gain: 0 })];
      oscillator.start();
      const { stream } = oscillator.connect(gain).connect(context.createMediaStreamDestination());
      await application.localTracks.audio.replaceSource(stream.getTracks()[0]);
      application.session.on("speakersChanged", (identities) => (application.record.speakers = identities));
      return gain.gain;
    });
    gains.push(gain);
  }
  for (const [volumes, expected] of [
    [[0.3, 0], "tutor"],
    [[0.3, 0.3], "student,tutor"],
    [[0, 0], ""],
  ]) {
    for (const [index, gain] of gains.entries()) await gain.evaluate((gain, volume) => (gain.value = volume), volumes[index]);
    for (const participant of pair) {
      await waitUntil(
        `the speakers are "${expected}"`,
        async () => (await participant.getRecord()).speakers?.join() === expected,
      );
    }
  }
});
