/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { IS_FIREFOX } from "../support/browser.js";
import { measureGaps, measureOwnerFault, measureResolutionRestore } from "../support/faults.js";
import { useFixture, waitForPairPlayback } from "../support/fixture.js";
import { assertRestoredInTime, RESTORE_LIMIT_MS } from "../support/limits.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();
// Safari and unknown browsers always change to their second links, and the others do if their room cannot move.
fixture.joinOptions = { movingTransport: false };

async function joinLinkedPair() {
  const pair = await fixture.joinPair();
  for (const participant of pair) await participant.waitForStandby();
  return pair;
}

/** Returns, for each participant, the index of the connection that sends and that of the standby's. */
async function getLinkIndexes(pair) {
  return {
    first: await Promise.all(pair.map((participant) => participant.getSendingIndex())),
    second: await Promise.all(pair.map(async (participant) => (await participant.countConnections()) - 1)),
  };
}

async function waitForPlaybackThrough(pair, connectionIndexes) {
  for (const [index, participant] of pair.entries()) {
    const expected = connectionIndexes[index];
    await waitUntil(`connection ${expected} sends`, async () => (await participant.getSendingIndex()) === expected);
  }
  await waitForPairPlayback(pair);
}

/** Asserts that the move was invisible to the application, and that its audio element has the new link's signal. */
async function assertSeamlessMove(pair) {
  for (const participant of pair) {
    await participant.waitForSound();
    await participant.assertContinuity();
    assert.equal(await participant.page.evaluate(() => application.findPlayer("video").blankFrameCount), 0);
  }
}

for (const action of ["kill", "pause", "restart"]) {
  test(`media moves to the second link after a ${action} of the owner`, async (context) => {
    const pair = await joinLinkedPair();
    const { second } = await getLinkIndexes(pair);
    const gaps = await measureOwnerFault(fixture, pair, action);
    await waitForPlaybackThrough(pair, second);
    await assertSeamlessMove(pair);
    assertRestoredInTime(context, gaps);
  });
}

test("a planned move and a move back use the same two links", async (context) => {
  const pair = await joinLinkedPair();
  const { first, second } = await getLinkIndexes(pair);
  const { owner } = await fixture.cluster.getRoom(fixture.room);
  const startTime = Date.now();
  for (const [node, connectionIndexes] of [
    [await pair[0].getStandbyName(), second],
    [owner, first],
  ]) {
    await fixture.cluster.moderateRoom("move", fixture.room, node);
    await waitForPlaybackThrough(pair, connectionIndexes);
    await assertSeamlessMove(pair);
  }
  for (const participant of pair) assert.deepEqual((await participant.getRecord()).states, ["connected"]);
  assertRestoredInTime(context, await measureGaps(pair, startTime));
});

test("a tab whose timers do not fire is restored after a pause of the owner", async (context) => {
  const pair = await joinLinkedPair();
  for (const participant of pair) await participant.throttleTimers(3_600_000);
  const gaps = await measureOwnerFault(fixture, pair, "pause");
  await assertSeamlessMove(pair);
  assertRestoredInTime(context, gaps);
});

test("a camera has 720p after a move", { skip: IS_FIREFOX }, async (context) => {
  const restoreMs = await measureResolutionRestore(fixture, "kill");
  context.diagnostic(`720p after ${restoreMs} ms`);
  assert.ok(restoreMs <= RESTORE_LIMIT_MS, `720p played after ${restoreMs} ms, the limit is ${RESTORE_LIMIT_MS} ms`);
});

test("a slide that is drawn once reaches a late joiner and survives a move", async () => {
  const tutor = await fixture.joinRoom("tutor", { kinds: [] });
  const students = [await fixture.joinRoom("first", { kinds: [] })];
  await tutor.page.evaluate(() => application.publishSlide("#00ff00"));
  const waitForSlide = async (student) => {
    await waitUntil("the receiver has a frame", async () => (await student.getInboundStats("screen")).framesDecoded > 0);
    await waitUntil("the element shows the slide", async () => {
      const [red, green, blue] = await student.page.evaluate(() => application.findPlayer("screen").readPixel());
      return green > 200 && red + blue < 100;
    });
  };
  await students[0].waitForEvent({ type: "published" });
  await waitForSlide(students[0]);
  for (const participant of [tutor, ...students]) await participant.waitForStandby();
  const { owner, epoch } = await fixture.cluster.getRoom(fixture.room);
  await fixture.cluster.runNodeAction(owner, "restart");
  await students[0].waitForEpochAfter(epoch);
  await waitForSlide(students[0]);
  await waitForSlide(await fixture.joinRoom("second", { kinds: [] }));
});

test("media is restored after a crash while the store is down, and a change waits for the store", async (context) => {
  const pair = await joinLinkedPair();
  const { owner, epoch } = await fixture.cluster.getRoom(fixture.room);
  const resumeStore = await fixture.cluster.pauseStore();
  context.after(resumeStore);
  const startTime = Date.now();
  await fixture.cluster.runNodeAction(owner, "kill");
  await waitForPairPlayback(pair);
  const gaps = await measureGaps(pair, startTime);
  await assertSeamlessMove(pair);
  const muted = pair[1].page.evaluate(() => application.session.setMuted(application.localTracks.audio, true));
  resumeStore();
  await Promise.all([muted, pair[0].waitForEvent({ type: "muted" }), pair[0].waitForEpochAfter(epoch)]);
  await fixture.cluster.runNodeAction(owner, "restart");
  assertRestoredInTime(context, gaps);
});

test("a muted track does not play although an activated standby sends it", async (context) => {
  const relay = await fixture.startRelay();
  const [tutor, student] = await fixture.joinPair({ relay });
  for (const participant of [tutor, student]) await participant.waitForStandby();
  const videoId = await student.page.evaluate(() => application.findPlayer("video").track.id);
  // The standby does not know of the replaced event, like a replica that lags.
  const replaceEvent = (event) => (event.type === "unmuted" ? { ...event, type: "muted", track_id: videoId } : event);
  relay.inspectMessage = (_, message) => ({ ...message, events: message.events?.map(replaceEvent) });
  for (const muted of [true, false]) {
    await tutor.page.evaluate((muted) => application.session.setMuted(application.localTracks.video, muted), muted);
  }
  await student.page.waitForFunction(() => application.record.events.filter(({ type }) => type === "muted").length === 2);
  const { owner } = await fixture.cluster.getRoom(fixture.room);
  const resumeStore = await fixture.cluster.pauseStore();
  context.after(resumeStore);
  await fixture.cluster.runNodeAction(owner, "kill");
  const standbyTrack = await student.page.waitForFunction(() =>
    application.connections
      .at(-1)
      .getReceivers()
      .map(({ track }) => track)
      .find(({ kind, muted }) => kind === "video" && !muted),
  );
  await student.waitForPlayback(1);
  assert.equal(
    await standbyTrack.evaluate((track) => application.findPlayer("video").element.srcObject.getTracks().includes(track)),
    false,
  );
  resumeStore();
  await fixture.cluster.runNodeAction(owner, "restart");
});

test("media moves back to the first link when the standby fails before its claim", async (context) => {
  const pair = await joinLinkedPair();
  const { first, second } = await getLinkIndexes(pair);
  const { owner } = await fixture.cluster.getRoom(fixture.room);
  const standby = await pair[0].getStandbyName();
  const resumeStore = await fixture.cluster.pauseStore();
  context.after(resumeStore);
  await fixture.cluster.runNodeAction(owner, "pause");
  await waitForPlaybackThrough(pair, second);
  await fixture.cluster.runNodeAction(owner, "resume");
  const startTime = Date.now();
  await fixture.cluster.runNodeAction(standby, "kill");
  await waitForPlaybackThrough(pair, first);
  const gaps = await measureGaps(pair, startTime);
  await assertSeamlessMove(pair);
  resumeStore();
  await fixture.cluster.runNodeAction(standby, "restart");
  assertRestoredInTime(context, gaps);
});
