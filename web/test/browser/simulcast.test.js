/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { IS_FIREFOX } from "../support/browser.js";
import { measureOwnerFault } from "../support/faults.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

/** The low frame rate leaves a busy machine the CPU time for three layers. */
const CAMERA = { width: 1280, height: 720, frameRate: 10 };

const fixture = useFixture();

/** The tutor already receives a video when it publishes, which changes the header extensions that Chromium offers. */
async function joinLesson(studentStyle, tutorOptions) {
  const tutor = await fixture.joinRoom("tutor", { kinds: [], ...tutorOptions });
  // The first capture decides the size of the browser's only camera.
  await tutor.page.evaluate((camera) => application.captureTrack("video", camera), CAMERA);
  const student = await fixture.joinRoom("student", { kinds: ["video"] });
  await student.setVideoStyle(studentStyle);
  await tutor.waitForPlayback(1);
  await tutor.page.evaluate(() => application.session.publish(application.localTracks.video));
  await student.waitForPlayback(1);
  return [tutor, student];
}

async function waitForHeight(student, expectedHeight, kind = "video") {
  let stats;
  const hasHeight = async () => (stats = await student.getInboundStats(kind)).frameHeight === expectedHeight;
  await waitUntil(`${kind} has ${expectedHeight} rows`, hasHeight).catch(({ message }) =>
    assert.fail(`${message}, it has ${stats.frameHeight}`),
  );
}

function waitForRids(tutor, expectedRids) {
  return waitUntil(
    `the layers ${expectedRids} are encoded`,
    async () => (await tutor.listActiveRids("video")).join() === expectedRids,
  );
}

function waitForNoPackets(student) {
  return waitUntil("the video has stopped", async () => {
    const { packetsReceived } = await student.getInboundStats("video");
    await sleep(1000);
    return (await student.getInboundStats("video")).packetsReceived === packetsReceived;
  });
}

test("a camera's layers follow the size and the visibility of the subscriber's element", async () => {
  const [tutor, student] = await joinLesson("width: 320px; height: 180px");
  await waitForRids(tutor, "q");
  await waitForHeight(student, 180);
  await student.setVideoStyle("width: 640px");
  await waitForHeight(student, 360);
  await waitForRids(tutor, "q,h");
  for (const style of ["display: none", "margin-top: 5000px"]) {
    await student.setVideoStyle(`width: 320px; ${style}`);
    await waitForNoPackets(student);
    await student.setVideoStyle("width: 160px");
    await student.waitForPlayback(1);
  }
  await waitForHeight(student, 180);
  // Without a style, the element has the size of the video, which must not limit the video.
  await student.setVideoStyle("");
  await Promise.all([waitForHeight(student, 720), waitForRids(tutor, "q,f")]);
  // The middle layer has stopped, and starts again.
  await student.setVideoStyle("width: 640px");
  await Promise.all([waitForHeight(student, 360), waitForRids(tutor, "q,h")]);
  for (const participant of [tutor, student]) await participant.assertContinuity();
});

test("the layer and the demand hold through a crash, a drain and a change of address", async () => {
  const relay = await fixture.startRelay();
  const pair = await joinLesson("width: 640px", { relay });
  const [tutor, student] = pair;
  const waitForSteadyState = async () => {
    await student.waitForPlayback(1);
    await Promise.all([waitForHeight(student, 360), waitForRids(tutor, "q,h"), ...pair.map((each) => each.waitForStandby())]);
  };
  await waitForSteadyState();
  relay.changeAddress();
  await waitForSteadyState();
  for (const action of ["kill", "restart"]) {
    await measureOwnerFault(fixture, pair, action, 1);
    await waitForSteadyState();
  }
  for (const participant of pair) await participant.assertContinuity();
});

test("maxKbps and a change of the source's size choose the layers", async () => {
  const [tutor, student] = await joinLesson("width: 1280px");
  await waitForRids(tutor, "q,f");
  await tutor.page.evaluate(() => (application.localTracks.video.maxKbps = 500));
  await Promise.all([waitForRids(tutor, "q,h"), waitForHeight(student, 360)]);
  await tutor.page.evaluate((isFirefox) => {
    const [{ video }, size] = [application.localTracks, { width: 320, height: 180 }];
    if (!isFirefox) return video.source.applyConstraints(size);
    // Firefox's fake camera keeps its first size.
    const context = Object.assign(document.createElement("canvas"), size).getContext("2d");
    setInterval(() => context.fillRect(0, 0, 1, 1), 100);
    return video.replaceSource(context.canvas.captureStream().getTracks()[0]);
  }, IS_FIREFOX);
  await Promise.all([waitForRids(tutor, "q"), waitForHeight(student, 180)]);
});

test("a 1080p canvas that is published as a screen arrives with 1,080 rows from its first frame", async () => {
  const [tutor, student] = [await fixture.joinRoom("tutor", { kinds: [] }), await fixture.joinRoom("student", { kinds: [] })];
  await tutor.page.evaluate(() => application.publishSlide("#00ff00", { width: 1920, height: 1080 }));
  await student.waitForEvent({ type: "published" });
  assert.equal(await waitUntil("a frame is decoded", async () => (await student.getInboundStats("screen")).frameHeight), 1080);
});

test("a track's priority reaches both replicas", async () => {
  const relay = await fixture.startRelay();
  const nodeUrls = new Set();
  relay.inspectMessage = (_, { preferences }, nodeUrl) => {
    if (Object.values(preferences?.tracks ?? {}).some(({ priority }) => priority === 7)) nodeUrls.add(nodeUrl);
  };
  const [, student] = await fixture.joinPair({ relay });
  const setPriority = (priority) =>
    student.page.evaluate((priority) => (application.findPlayer("video").track.priority = priority), priority);
  await assert.rejects(setPriority(256), /priority is 256, expected an integer from 0 to 255/);
  await setPriority(7);
  await waitUntil("two nodes have the priority", () => nodeUrls.size === 2);
});
