import { setTimeout as sleep } from "node:timers/promises";

import { waitUntil } from "./wait.js";

/** Those that Chromium and Firefox offer. */
const OPUS_PAYLOAD_TYPES = [111, 109];
const AUDIO_DELAY_MS = 400;
export const MAX_SKEW_MS = 120;
const SAMPLE_INTERVAL_MS = 1000;
/** A skew that only passes through zero, as with wrong sender reports, stays within the limit for fewer samples. */
const STABLE_SAMPLE_COUNT = 5;
const CONVERGENCE_TIMEOUT_MS = 90_000;

/** Returns a tutor whose audio reaches the node late, unlike its video and RTCP, and a student who only receives. */
export async function joinWithDelayedAudio(fixture, studentOptions) {
  const relay = await fixture.startRelay();
  relay.getUplinkDelayMs = (packet) =>
    packet[0] >> 6 === 2 && OPUS_PAYLOAD_TYPES.includes(packet[1] & 0x7f) ? AUDIO_DELAY_MS : 0;
  const [tutor, student] = [
    await fixture.joinRoom("tutor", { relay }),
    await fixture.joinRoom("student", { kinds: [], ...studentOptions }),
  ];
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
export async function measureSkewMs(student, kinds) {
  const [audioMs, videoMs] = await Promise.all(kinds.map((kind) => measureBufferDelayMs(student, kind)));
  return Math.round(AUDIO_DELAY_MS + audioMs - videoMs);
}

export async function waitForSynchronization(context, student, kinds) {
  const skewsMs = [];
  const isSynchronized = async () => {
    skewsMs.push(await measureSkewMs(student, kinds));
    return skewsMs.slice(-STABLE_SAMPLE_COUNT).filter((skewMs) => Math.abs(skewMs) <= MAX_SKEW_MS).length === STABLE_SAMPLE_COUNT;
  };
  await waitUntil(`${kinds.join(" and ")} are synchronized`, isSynchronized, CONVERGENCE_TIMEOUT_MS).finally(() =>
    context.diagnostic(`${kinds.join(" lags ")} by ${skewsMs.join(" ")} ms`),
  );
}
