import assert from "node:assert/strict";
import { test } from "node:test";

import { PlayoutDelayCarrier } from "../../dist/src/playout-delay.js";

const BUFFER_DELAY_MS = 40;
const SKEW_MS = 400;

function createReceivers() {
  return { audio: { track: { kind: "audio" } }, video: { track: { kind: "video" } } };
}

/** Samples a link whose video waits `SKEW_MS` longer than its audio. Without `videoLagMs`, it has had no sender reports. */
function listSamples(receivers, seconds, videoLagMs) {
  return Object.entries(receivers).map(([kind, receiver]) => ({
    trackId: kind,
    receiver,
    groupId: "tutor",
    stats: {
      timestamp: 1000 * seconds,
      jitterBufferEmittedCount: seconds,
      jitterBufferMinimumDelay: (seconds * BUFFER_DELAY_MS) / 1000,
      jitterBufferTargetDelay: (seconds * (BUFFER_DELAY_MS + (kind === "video" ? SKEW_MS : 0))) / 1000,
      estimatedPlayoutTimestamp: videoLagMs === undefined ? undefined : 1000 * seconds - (kind === "video" ? videoLagMs : 0),
    },
  }));
}

/** Returns the video receiver of the next link, for which the delay of the first link has been carried. */
function playMove(videoLagsMs, firstVideoLagMs = 0) {
  const [carrier, first, next] = [new PlayoutDelayCarrier(), createReceivers(), createReceivers()];
  for (const seconds of [0, 1]) carrier.updateReceivers(listSamples(first, seconds, firstVideoLagMs));
  videoLagsMs.forEach((videoLagMs, seconds) => carrier.updateReceivers(listSamples(next, seconds, videoLagMs)));
  return next.video;
}

test("a carried delay stays while the skew does", () => {
  assert.equal(playMove([undefined, undefined, 60, -60]).jitterBufferTarget, SKEW_MS + BUFFER_DELAY_MS - 3);
});

test("a carried delay ends when sender reports show that the skew has ended", () => {
  assert.equal(playMove([undefined, undefined, SKEW_MS]).jitterBufferTarget, null);
  assert.equal(playMove([undefined, undefined, SKEW_MS, 0]).jitterBufferTarget, null);
});

test("known issue: a carried delay whose skew has ended stays until the first sender reports", () => {
  assert.equal(playMove([undefined, undefined]).jitterBufferTarget, SKEW_MS + BUFFER_DELAY_MS - 1);
});

test("known issue: a carried delay omits the skew that the browser has yet to correct", () => {
  const videoLagMs = -200;
  const { jitterBufferTarget } = playMove(Array(10).fill(videoLagMs), videoLagMs);
  assert.equal(jitterBufferTarget, SKEW_MS + BUFFER_DELAY_MS - 9);
});
