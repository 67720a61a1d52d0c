import assert from "node:assert/strict";

/** The promised time in which media plays again after a fault. */
export const RESTORE_LIMIT_MS = 2000;

/** Asserts that `gaps` exceed `outageMs`, in which the browser had no network, by no more than the promised time. */
export function assertRestoredInTime(context, gaps, outageMs = 0) {
  context.diagnostic(`longest gaps: video ${gaps.videoMs} ms, audio ${gaps.audioMs} ms`);
  const restoreMs = Math.max(gaps.videoMs, gaps.audioMs) - outageMs;
  assert.ok(restoreMs <= RESTORE_LIMIT_MS, `media played again after ${restoreMs} ms, the limit is ${RESTORE_LIMIT_MS} ms`);
}
