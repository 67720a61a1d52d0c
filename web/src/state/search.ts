/** Looks for the room's owner while the client has none that responds. */

import type { ErrorInfo, Redirect, ServerMessage } from "../protocol.js";
import { closeAttempt, closeAttempts, expireAttempts, hasResumePending, startAttempt } from "./attempt.js";
import { isCanceledJoinPending } from "./leave.js";
import { findLink, hasReceivedWithin, isReady } from "./link.js";
import type { Attempt, Client, Search, Target } from "./model.js";
import { isOwnerResponsive, observeEpoch } from "./primary.js";
import { isProbing } from "./probe.js";
import {
  advanceSweep,
  ANSWER_RETENTION_MS,
  createSweep,
  pauseForRecoveryNode,
  startWithRecoveryNode,
  SWEEP_DELAY_MS,
} from "./sweep.js";
import { addJitter, addSuspect, addTarget, isLikely, isServed, needsHello } from "./targets.js";
import { ABANDON_TIMEOUT_MS, FIRST_RETRY_DELAY_MS, REDIAL_INTERVAL_MS, SILENCE_TIMEOUT_MS } from "./timers.js";

/**
 * The time between two dials of a likely target doubles from `FIRST_RETRY_DELAY_MS` to this. After a failure while
 * no node of the cluster answers, it ends at `REDIAL_INTERVAL_MS`. So it does for the silent target of a join, because far fewer
 * clients join at once than can lose their connections.
 */
const MAX_RETRY_DELAY_MS = 1000;
/** The number of dials after which the standby is no longer a likely target. */
const MAX_STANDBY_DIAL_COUNT = 4;
/** Limits `retry_after_ms`, so that a resume window has several hellos. */
const MAX_RETRY_AFTER_MS = 10_000;
/** This, plus up to twice as much, follows `no_capacity`, so that refused joins do not load a full cluster. */
const CAPACITY_RETRY_DELAY_MS = 1500;

export function advanceSearch(client: Client): void {
  if (isServed(client)) client.keptAliveTime = client.now;
  const hasOwner = isOwnerResponsive(client) && !client.primary?.isIsolated && !isProbing(client);
  const onlyUrl = hasOwner ? client.primary?.searchUrl : undefined;
  const isIdle = (hasOwner && !onlyUrl) || isAwaitingPromotion(client);
  if (client.search && (isIdle || client.search.onlyUrl !== onlyUrl)) cancelSearch(client);
  if (!isIdle) client.search ??= onlyUrl ? createLimitedSearch(client, onlyUrl) : createSearch(client);
  expireAttempts(client);
  if (client.search && !isCanceledJoinPending(client)) {
    dialLikelyTargets(client, client.search);
    advanceSweep(client, client.search);
  }
}

export function isAwaitingPromotion({ promotionDeadline, uptime }: Client): boolean {
  return uptime < promotionDeadline;
}

/** Reports whether the client has a search other than a limited one. */
export function needsOwner({ search }: Client): boolean {
  return search !== undefined && !search.onlyUrl;
}

/**
 * Schedules the standby and the owner first, because the client cannot tell whether the owner failed or its own address
 * changed. A standby with a connection is asked by a ping instead. If a redirect follows, both wait for `SWEEP_DELAY_MS`.
 */
function createSearch(client: Client, { isRedirected = false, delay = 0 } = {}): Search {
  const { config, links, welcome } = client;
  const startAt = client.uptime + delay;
  const search: Search = { targets: new Map(), sweep: createSweep(client, startAt), suspects: [] };
  const seeds = config.urls
    .map((url) => ({ url, rank: config.getRandom() }))
    .sort((first, second) => first.rank - second.rank)
    .map(({ url }) => url);
  const addLikelyTarget = (url: string | undefined, role: Target["role"], isDelayed: boolean): void => {
    if (url) Object.assign(addTarget(search, url), { role, nextDialAt: startAt + (isDelayed ? SWEEP_DELAY_MS : 0) });
  };
  const standbyUrl = welcome?.fallback_urls?.[0];
  addLikelyTarget(
    standbyUrl,
    "standby",
    isRedirected || hasReceivedWithin(client, links.get(standbyUrl ?? ""), ABANDON_TIMEOUT_MS),
  );
  addLikelyTarget(welcome?.relay_url, "standby", isRedirected);
  addLikelyTarget(welcome?.node.url ?? seeds[0], "owner", isRedirected);
  addSuspect(search, welcome?.node.incarnation);
  // That node has had time for its welcome, so a redirect to it would not help.
  if (client.promotionDeadline !== 0) addSuspect(search, client.promotedIncarnation);
  for (const url of [...(welcome?.fallback_urls ?? []), ...seeds]) addTarget(search, url);
  if (welcome?.recovery_url && welcome.fallback_urls?.[1] === welcome.recovery_url && !isRedirected && !isProbing(client)) {
    startWithRecoveryNode(search.sweep, client.primary?.isIsolated === true);
  }
  return search;
}

/** Sends hellos only to `onlyUrl`. That node holds them, because they suspect the owner. */
function createLimitedSearch(client: Client, onlyUrl: string): Search {
  const search: Search = {
    targets: new Map(),
    sweep: { ...createSweep(client, client.uptime), isDue: true },
    onlyUrl,
    suspects: [],
  };
  addTarget(search, onlyUrl);
  addSuspect(search, client.welcome?.node.incarnation);
  return search;
}

/** Returns the time from the last dial of `target` to the next, without jitter. */
function getRetryDelay({ dialCount }: Target, limit: number): number {
  return Math.min(FIRST_RETRY_DELAY_MS * 2 ** Math.max(dialCount - 1, 0), limit);
}

function dialLikelyTargets(client: Client, search: Search): void {
  const { uptime } = client;
  for (const target of search.targets.values()) {
    if (!isLikely(search, target) || !needsHello(client, target.url)) continue;
    if (uptime - target.awaitedAt >= SILENCE_TIMEOUT_MS && !target.hasAnsweredAsOwner) addSuspect(search, target.incarnation);
    if (uptime < target.nextDialAt) continue;
    if (target.hasAnsweredAsOwner) target.awaitedAt = uptime;
    target.hasAnsweredAsOwner = false;
    target.dialCount++;
    target.dialedAt = uptime;
    target.nextDialAt = uptime + Math.max(REDIAL_INTERVAL_MS, client.welcome ? getRetryDelay(target, MAX_RETRY_DELAY_MS) : 0);
    startAttempt(client, target.url);
    if (target.role === "standby" && target.dialCount >= MAX_STANDBY_DIAL_COUNT) target.role = undefined;
  }
}

/** Takes a message of the session's cluster. `answered` is its attempt, if any, which has yet to handle it. */
export function recordAnswer(
  client: Client,
  answered: Attempt | undefined,
  { epoch = 0, error, heartbeat }: ServerMessage,
): void {
  const { search, uptime } = client;
  if (!search) return;
  search.sweep.answeredUntil = uptime + ANSWER_RETENTION_MS;
  if (!answered) return;
  // The recovery node waits only for the store. A second node would claim as well, and split the room's clients.
  if (heartbeat && !heartbeat.degraded && answered.url === client.welcome?.recovery_url) pauseForRecoveryNode(search.sweep);
  // A node that holds a hello, or refuses it at once, reports the session to the owner.
  if (heartbeat ? !heartbeat.degraded : error && !answered.hasReplied) client.keptAliveTime = client.now;
  const { contact } = search;
  if (!contact || contact.url === answered.url || uptime - contact.answeredAt >= ANSWER_RETENTION_MS) {
    search.contact = { url: answered.url, answeredAt: uptime };
  }
  // Only an owner sends an epoch. One that answers cannot commit yet, and another node would only redirect or hold the hello.
  const target = search.targets.get(answered.url);
  if (target && epoch >= Math.max(client.epoch, 1)) {
    search.suspects = search.suspects.filter((incarnation) => incarnation !== target.incarnation);
    for (const other of search.targets.values()) other.role = other === target ? "owner" : undefined;
    target.hasAnsweredAsOwner = true;
    search.contact = { url: target.url, answeredAt: uptime };
  }
}

export function followRedirect(client: Client, { node, epoch = 0 }: Redirect): void {
  const isNewEpoch = epoch > client.epoch;
  observeEpoch(client, epoch);
  if (isNewEpoch) client.promotionDeadline = 0;
  if (isNewEpoch && client.search?.onlyUrl) cancelSearch(client);
  client.search ??= createSearch(client, { isRedirected: true });
  const target = addTarget(client.search, node.url);
  // A repeated redirect keeps the schedule, so that nodes with outdated caches cause no tight loop.
  if (isNewEpoch || target.incarnation !== node.incarnation) {
    target.incarnation = node.incarnation;
    target.awaitedAt = target.nextDialAt = client.uptime;
    target.role = "owner";
    target.dialCount = 0;
    // Until `target` is a suspect, the node that answers would only repeat the redirect.
    const contact = client.search.targets.get(client.search.contact?.url ?? "");
    if (contact && contact !== target) contact.nextDialAt = Math.max(contact.nextDialAt, client.uptime + SILENCE_TIMEOUT_MS);
  }
}

/** Ends `failed`. `refusal` is the error with which its node has replied. */
export function failAttempt(client: Client, failed: Attempt, refusal?: ErrorInfo): void {
  closeAttempt(client, failed);
  const { search, uptime } = client;
  if (failed.isPassive || !search) return;
  const target = search.targets.get(failed.url);
  if (target) {
    if (!refusal || !target.hasAnsweredAsOwner) addSuspect(search, target.incarnation);
    if (isLikely(search, target)) {
      const delay = getRetryDelay(target, uptime < search.sweep.answeredUntil ? MAX_RETRY_DELAY_MS : REDIAL_INTERVAL_MS);
      const retryAt = target.dialedAt + addJitter(client, delay);
      target.nextDialAt = Math.max(retryAt, uptime + FIRST_RETRY_DELAY_MS);
    }
    const retryAfterMs = Math.min(refusal?.retry_after_ms ?? 0, MAX_RETRY_AFTER_MS);
    if (retryAfterMs > 0) target.nextDialAt = Math.max(target.nextDialAt, uptime + addJitter(client, retryAfterMs));
  }
  // With no other attempt pending and no working link, an untried node does not wait for its turn.
  const hasUntriedTarget = [...search.targets.values()].some(({ dialCount, role }) => !role && dialCount === 0);
  if (hasUntriedTarget && uptime >= search.sweep.answeredUntil && !hasResumePending(client) && !findLink(client, isReady)) {
    search.sweep.isDue = true;
  }
}

/** Starts again with one node, after `CAPACITY_RETRY_DELAY_MS`. */
export function postponeSearch(client: Client): void {
  closeAttempts(client, () => true);
  client.search = createSearch(client, { delay: CAPACITY_RETRY_DELAY_MS * (1 + 2 * client.config.getRandom()) });
}

/** A hello that may have reached the owner may have displaced the primary connection already, so it runs to its end. */
function cancelSearch(client: Client): void {
  client.search = undefined;
  closeAttempts(client, ({ hasReplied, hasSentHello, isPassive, url }) => {
    return !isPassive && (!hasSentHello || (!isAwaitingPromotion(client) && (hasReplied || isOtherNode(client, url))));
  });
}

/** Reports whether `url` is known not to lead to the owner. A seed may be a load balancer. */
function isOtherNode({ welcome }: Client, url: string): boolean {
  return (welcome?.fallback_urls ?? []).includes(url) || welcome?.link?.url === url;
}
