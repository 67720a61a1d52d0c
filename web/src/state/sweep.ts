/**
 * A search dials its first few targets often. It sweeps the others: it dials them in turn, so that a long seed list
 * does not multiply the traffic on a congested network.
 */

import { closeAttempt, startAttempt } from "./attempt.js";
import type { Client } from "./client.js";
import type { Search } from "./search.js";
import { RACE_DELAY_MS, REDIAL_INTERVAL_MS } from "./timers.js";

/** Covers the owner, its fallbacks and a seed. */
const LIKELY_TARGET_COUNT = 6;
/** The head start of the likely targets. */
const SWEEP_DELAY_MS = 2 * RACE_DELAY_MS;
/** Separates two dials of a sweep, unless `MAX_RESUME_SWEEP_DURATION_MS` requires less. */
const SWEEP_SPACING_MS = 100;
/**
 * This, plus `SWEEP_DELAY_MS` and a handshake, fits in the 3 s by which the owner extends the resume window. A client
 * that returns at the end of the window thus finds the one node that it reaches.
 */
const MAX_RESUME_SWEEP_DURATION_MS = 2000;
/** Bounds the sockets of a sweep. With more targets, each dial gets less time. */
const MAX_SWEEP_ATTEMPT_COUNT = 128;

/** Spreads the dials of the unlikely targets evenly over one sweep. */
export function scheduleSweep({ uptime, welcome }: Client, search: Search): void {
  const targets = [...search.targets.values()].slice(LIKELY_TARGET_COUNT);
  const duration = Math.min(targets.length * SWEEP_SPACING_MS, welcome ? MAX_RESUME_SWEEP_DURATION_MS : Infinity);
  targets.forEach((target, index) => {
    target.nextDialAt = uptime + SWEEP_DELAY_MS + (duration * index) / targets.length;
    target.sweepInterval = Math.max(duration, REDIAL_INTERVAL_MS);
  });
}

/** Dials `url`. At `MAX_SWEEP_ATTEMPT_COUNT` it cancels the sweep's oldest dial, or does nothing if all have connected. */
export function startSweepAttempt(client: Client, url: string): void {
  const sweeping = client.attempts.filter((attempt) => attempt.isSweep);
  if (sweeping.length >= MAX_SWEEP_ATTEMPT_COUNT) {
    const oldest = sweeping.find((attempt) => !attempt.hasSentHello);
    if (!oldest) return;
    closeAttempt(client, oldest);
  }
  startAttempt(client, url).isSweep = true;
}
