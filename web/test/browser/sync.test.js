/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

/** Those that Chromium and Firefox offer. */
const OPUS_PAYLOAD_TYPES = [111, 109];
const TRANSPORT_SEQUENCE_PATTERN = /a=extmap:[^\\]*transport-wide-cc[^\\]*\\r\\n/g;
const AUDIO_DELAY_MS = 400;
const MAX_SKEW_MS = 120;
const SAMPLE_INTERVAL_MS = 1000;
/** A skew that only passes through zero, as with wrong sender reports, stays within the limit for fewer samples. */
const STABLE_SAMPLE_COUNT = 5;
const CONVERGENCE_TIMEOUT_MS = 90_000;

const fixture = useFixture();

/** Returns a tutor whose audio reaches the node late, unlike its video and RTCP, and a student who only receives. */
async function joinWithDelayedAudio() {
  const relay = await fixture.startRelay();
  relay.getUplinkDelayMs = (packet) =>
    packet[0] >> 6 === 2 && OPUS_PAYLOAD_TYPES.includes(packet[1] & 0x7f) ? AUDIO_DELAY_MS : 0;
  // With transport-wide feedback, the tutor could take the late audio for congestion and queue its video.
  relay.inspectMessage = (_, message) => JSON.parse(JSON.stringify(message).replace(TRANSPORT_SEQUENCE_PATTERN, ""));
  const [tutor, student] = [await fixture.joinRoom("tutor", { relay }), await fixture.joinRoom("student", { kinds: [] })];
  await student.waitForPlayback(2);
  return [tutor, student];
}

/** Returns the mean time that the track of `kind` spends in the jitter buffer during one sample interval. */
async function measureBufferDelayMs(student, kind) {
  const start = await student.getInboundStats(kind);
  await sleep(SAMPLE_INTERVAL_MS);
  const end = await student.getInboundStats(kind);
  const emittedCount = end.jitterBufferEmittedCount - start.jitterBufferEmittedCount;
  return (1000 * (end.jitterBufferDelay - start.jitterBufferDelay)) / emittedCount;
}

/** Does not use `estimatedPlayoutTimestamp`, which is computed from the sender reports under test. */
async function waitForSynchronization(context, student, kinds) {
  const skewsMs = [];
  const isSynchronized = async () => {
    const [audioMs, videoMs] = await Promise.all(kinds.map((kind) => measureBufferDelayMs(student, kind)));
    skewsMs.push(Math.round(AUDIO_DELAY_MS + audioMs - videoMs));
    return skewsMs.slice(-STABLE_SAMPLE_COUNT).filter((skewMs) => Math.abs(skewMs) <= MAX_SKEW_MS).length === STABLE_SAMPLE_COUNT;
  };
  await waitUntil(`${kinds.join(" and ")} are synchronized`, isSynchronized, CONVERGENCE_TIMEOUT_MS).finally(() =>
    context.diagnostic(`${kinds.join(" lags ")} by ${skewsMs.join(" ")} ms`),
  );
}

test("video waits for late audio, also after a takeover and a planned move", async (context) => {
  const [, student] = await joinWithDelayedAudio();
  await waitForSynchronization(context, student, ["audio", "video"]);
  for (const action of ["restart", "kill"]) {
    const { owner, epoch } = await fixture.cluster.getRoom(fixture.room);
    await fixture.cluster.runNodeAction(owner, action);
    await student.waitForEpochAfter(epoch);
    await student.waitForPlayback(2);
    await waitForSynchronization(context, student, ["audio", "video"]);
  }
});

test("a screen share on reused sections is synchronized with its own audio", async (context) => {
  const [tutor, student] = await joinWithDelayedAudio();
  const listMids = (kinds) => Promise.all(kinds.map(async (kind) => (await student.getInboundStats(kind)).mid));
  const publishTrack = (kind) =>
    tutor.page.evaluate(async (kind) => application.session.publish(await application.captureTrack(kind)), kind);
  const cameraMids = await listMids(["audio", "video"]);
  await tutor.page.evaluate(() =>
    Promise.all(Object.values(application.localTracks).map((track) => application.session.unpublish(track))),
  );
  await student.waitForPlayback(0);
  for (const kind of ["screen_audio", "screen", "video"]) await publishTrack(kind);
  await student.waitForPlayback(3);
  assert.deepEqual(await listMids(["screen_audio", "screen"]), cameraMids);
  await waitForSynchronization(context, student, ["screen_audio", "screen"]);
});
