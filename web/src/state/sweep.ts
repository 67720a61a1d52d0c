/**
 * A search redials only its likely targets. It sweeps the others: it dials one at a time, at a pace that does not
 * depend on their number, and that slows once the cluster has answered.
 */

import { DEFAULT_RESUME_WINDOW_MS } from "../protocol.js";
import { closeAttempt, closeAttempts, startAttempt } from "./attempt.js";
import type { Client, Search, Sweep, Target } from "./model.js";
import { addJitter, isLikely, isServed, needsHello } from "./targets.js";
import { REDIAL_INTERVAL_MS, SEARCH_TICK_INTERVAL_MS } from "./timers.js";

/** The head start of the likely targets. */
export const SWEEP_DELAY_MS = 300;
/** Replaces `SWEEP_DELAY_MS` while a replica serves the client. */
const SERVED_SWEEP_DELAY_MS = 3000;
/** Replaces `SWEEP_DELAY_MS` if the first dial goes to the room's recovery node. The standby answers a ping in that time. */
const RECOVERY_DELAY_MS = 100;
/** Follows that dial. A node of another region can answer in that time. */
const RECOVERY_HEAD_START_MS = 600;
/** The time between two dials grows by `SWEEP_GROWTH`, from this to twice `ANSWERED_SWEEP_SPACING_MS`, or less in a join. */
const MIN_SWEEP_SPACING_MS = 100;
const SWEEP_GROWTH = 1.25;
/** This, with jitter, is the least spacing for `ANSWER_RETENTION_MS` after a node has answered. */
const ANSWERED_SWEEP_SPACING_MS = 1000;
export const ANSWER_RETENTION_MS = 3000;
/** Bounds the hellos that nodes hold, and report to the owner, for one sweep. */
const MAX_SWEEP_HELLO_COUNT = 2;
/** Bounds the sockets of a sweep. With more targets, each dial of the final pass gets less time. */
const MAX_SWEEP_ATTEMPT_COUNT = 128;
/**
 * If no node has kept the session alive for almost a resume window, the sweep dials every target in each such period, until
 * the owner's extension of that window ends. A client that returns at its end thus finds the one node that it reaches.
 */
const PASS_DURATION_MS = 2000;
const FINAL_PASS_LEAD_MS = 1000;
const FINAL_PASS_EXTENSION_MS = 3000;

export function createSweep(client: Client, startedAt: number): Sweep {
  const answeredSpacing = addJitter(client, ANSWERED_SWEEP_SPACING_MS);
  const maxSpacing = client.welcome ? 2 * answeredSpacing : REDIAL_INTERVAL_MS;
  return { startedAt, dialedAt: startedAt, spacing: SWEEP_DELAY_MS, maxSpacing, answeredSpacing, answeredUntil: 0 };
}

/** Takes a new sweep. An isolated owner answers, but may be cut off together with its standby. */
export function startWithRecoveryNode(sweep: Sweep, isOwnerIsolated: boolean): void {
  sweep.spacing = RECOVERY_DELAY_MS;
  sweep.isDue = isOwnerIsolated;
  sweep.isRecoveryNodeNext = true;
}

/** Delays the second dial until `SERVED_SWEEP_DELAY_MS` after the first. */
export function pauseForRecoveryNode(sweep: Sweep): void {
  if (sweep.dialedAt === sweep.startedAt) sweep.spacing = SERVED_SWEEP_DELAY_MS;
}

/**
 * Runs when a silent transport works again, as after an outage of the client's network. The owner then has a new head
 * start, and the dials of other nodes end before they cost a handshake.
 */
export function redialOwner(client: Client): void {
  const { search, uptime } = client;
  if (!search || search.onlyUrl) return;
  closeAttempts(client, ({ hasSentHello, isSweep = false }) => isSweep && !hasSentHello);
  search.sweep = createSweep(client, uptime);
  for (const target of search.targets.values()) if (target.role === "owner") target.nextDialAt = uptime;
}

export function advanceSweep(client: Client, search: Search): void {
  const { uptime } = client;
  const { sweep } = search;
  if (isInFinalPass(client, search)) {
    // The dials of one step make up for the resolution of the timer.
    const spacing = PASS_DURATION_MS / search.targets.size;
    sweep.dialedAt = Math.max(sweep.dialedAt, uptime - SEARCH_TICK_INTERVAL_MS - spacing);
    while (sweep.dialedAt + spacing <= uptime && dialNextTarget(client, search)) sweep.dialedAt += spacing;
  } else if (uptime >= getNextDialTime(client, sweep) && maySendSweepHello(client, search) && dialNextTarget(client, search)) {
    const isFirstDial = sweep.dialedAt === sweep.startedAt;
    sweep.spacing = isFirstDial ? MIN_SWEEP_SPACING_MS : Math.min(sweep.spacing * SWEEP_GROWTH, sweep.maxSpacing);
    if (sweep.isRecoveryNodeNext) {
      sweep.startedAt = uptime;
      sweep.spacing = RECOVERY_HEAD_START_MS;
    }
    sweep.dialedAt = uptime;
    sweep.isDue = sweep.isRecoveryNodeNext = false;
  }
}

function getNextDialTime(client: Client, sweep: Sweep): number {
  if (sweep.isDue) return client.uptime;
  const answeredDialAt = sweep.dialedAt + Math.max(sweep.spacing, sweep.answeredSpacing);
  if (isServed(client)) return Math.max(sweep.startedAt + SERVED_SWEEP_DELAY_MS, answeredDialAt);
  return client.uptime < sweep.answeredUntil ? answeredDialAt : sweep.dialedAt + sweep.spacing;
}

/** Uses the real clock, because the owner's resume window also runs while the page is frozen. */
function isInFinalPass({ keptAliveTime, now, welcome }: Client, { onlyUrl }: Search): boolean {
  if (!welcome || onlyUrl) return false;
  const [windowMs, absenceMs] = [welcome.resume_window_ms ?? DEFAULT_RESUME_WINDOW_MS, now - keptAliveTime];
  return absenceMs >= Math.max(windowMs - FINAL_PASS_LEAD_MS, SWEEP_DELAY_MS) && absenceMs < windowMs + FINAL_PASS_EXTENSION_MS;
}

export function maySendSweepHello(client: Client, search: Search): boolean {
  const hellos = client.attempts.filter(
    ({ hasSentHello, isSweep, url }) => isSweep && hasSentHello && url !== search.contact?.url,
  );
  return hellos.length < MAX_SWEEP_HELLO_COUNT || isInFinalPass(client, search);
}

/**
 * Dials the unlikely target that has been due for longest, and reports whether there was one. At
 * `MAX_SWEEP_ATTEMPT_COUNT` it cancels the sweep's oldest dial.
 */
function dialNextTarget(client: Client, search: Search): boolean {
  let next: Target | undefined;
  for (const target of search.targets.values()) {
    const isEarlier = target.nextDialAt <= client.uptime && target.nextDialAt < (next?.nextDialAt ?? Infinity);
    if (isEarlier && !isLikely(search, target) && needsHello(client, target.url)) next = target;
  }
  if (!next) return false;
  const sweeping = client.attempts.filter((attempt) => attempt.isSweep);
  if (sweeping.length >= MAX_SWEEP_ATTEMPT_COUNT) {
    const oldest = sweeping.find((attempt) => !attempt.hasSentHello);
    if (!oldest) return false;
    closeAttempt(client, oldest);
  }
  next.dialCount = 1;
  next.dialedAt = client.uptime;
  next.nextDialAt = client.uptime + REDIAL_INTERVAL_MS;
  startAttempt(client, next.url).isSweep = true;
  return true;
}
