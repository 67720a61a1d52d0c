import assert from "node:assert/strict";
import { test } from "node:test";

import { analyzePlayback, buildSignal, SAMPLE_RATE } from "../support/tone-sequence.js";

/** Plays the signal for 2 s. From 1 s on, it is silent for `silenceMs`, and then skips `skippedMs`, which may be negative. */
function buildPlayback(silenceMs, skippedMs) {
  const signal = buildSignal();
  const [silenceLength, skippedLength] = [silenceMs, skippedMs].map((durationMs) => (durationMs * SAMPLE_RATE) / 1000);
  return Float32Array.from({ length: 2 * SAMPLE_RATE }, (_, index) => {
    if (index < SAMPLE_RATE) return signal[index % signal.length];
    return index < SAMPLE_RATE + silenceLength ? 0 : signal[(index - silenceLength + skippedLength) % signal.length];
  });
}

test("the analysis of a recording tells a loss from a delay and a repetition", () => {
  assert.deepEqual(analyzePlayback(buildPlayback(0, 0)), { gapMs: 20, lostMs: 0, repeatedMs: 0, addedDelayMs: 0 });
  assert.deepEqual(analyzePlayback(buildPlayback(300, 300)), { gapMs: 320, lostMs: 300, repeatedMs: 0, addedDelayMs: 0 });
  assert.deepEqual(analyzePlayback(buildPlayback(100, 0)), { gapMs: 120, lostMs: 0, repeatedMs: 0, addedDelayMs: 100 });
  assert.deepEqual(analyzePlayback(buildPlayback(0, -100)), { gapMs: 120, lostMs: 0, repeatedMs: 100, addedDelayMs: 100 });
});
