/** Looks for the room's owner while the client has none that responds and can commit. */

import { MAX_SUSPECTS, type Redirect } from "../protocol.js";
import {
  type Attempt,
  closeAttempt,
  closeAttempts,
  expireAttempts,
  hasHelloAt,
  hasResumePending,
  startAttempt,
} from "./attempt.js";
import type { Client } from "./client.js";
import { isCanceledJoinPending } from "./leave.js";
import { findLink, hasReceivedWithin, isReady } from "./link.js";
import { isOwnerResponsive, isPrimary, observeEpoch } from "./primary.js";
import { isProbing } from "./probe.js";
import { scheduleSweep, startSweepAttempt } from "./sweep.js";
import { ABANDON_TIMEOUT_MS, FIRST_RETRY_DELAY_MS, RACE_DELAY_MS, REDIAL_INTERVAL_MS, SILENCE_TIMEOUT_MS } from "./timers.js";

/** How many more nodes join the race after each `RACE_DELAY_MS`. */
const RACE_WIDTH = 3;
/** This, plus up to twice as much, follows `no_capacity`, so that refused joins do not load a full cluster. */
const CAPACITY_RETRY_DELAY_MS = 1500;

export interface Search {
  /** The nodes or load balancers to which hellos are sent, by URL. */
  readonly targets: Map<string, Target>;
  /** The incarnations that failed the client, oldest first. */
  suspects: string[];
  hasDialExpired?: boolean;
  hasHelloExpired?: boolean;
}

interface Target {
  nextDialAt: number;
  /** Doubles with each failure, up to `REDIAL_INTERVAL_MS`. */
  retryDelay: number;
  isDialed: boolean;
  hasRefusedToken?: boolean;
  /** Replaces `REDIAL_INTERVAL_MS` and `retryDelay` for an unlikely target that no redirect has named. */
  sweepInterval?: number;
  /** Set, with `redirectedAt`, when a redirect names the target. */
  incarnation?: string;
  redirectedAt: number;
}

export function advanceSearch(client: Client): void {
  if ((isOwnerResponsive(client) && !client.primary?.isDegraded && !isProbing(client)) || isAwaitingPromotion(client)) {
    cancelSearch(client);
    return expireAttempts(client);
  }
  const search = (client.search ??= createSearch(client, listFirstUrls(client)));
  expireAttempts(client);
  if (!isCanceledJoinPending(client)) dialDueTargets(client, search);
}

export function isAwaitingPromotion({ promotionDeadline, uptime }: Client): boolean {
  return uptime < promotionDeadline;
}

/** Reports whether the owner responds but cannot commit. The standby would hold an ordinary hello without making a link. */
export function keepsStandbyInSearch(client: Client): boolean {
  return isOwnerResponsive(client) && client.primary?.isDegraded === true;
}

/** Reports whether the node at `url` has neither a hello nor a link that is known to work. */
function needsHello(client: Client, url: string): boolean {
  const link = client.links.get(url);
  if (hasHelloAt(client, url)) return false;
  if (keepsStandbyInSearch(client) && client.attempts.some((attempt) => attempt.isPassive && attempt.url === url)) return false;
  return !hasReceivedWithin(client, link, SILENCE_TIMEOUT_MS) || (isPrimary(client, link) && isProbing(client));
}

function dialDueTargets(client: Client, search: Search): void {
  for (const [url, target] of search.targets) {
    if (!needsHello(client, url)) continue;
    if (client.uptime - target.redirectedAt >= SILENCE_TIMEOUT_MS) addSuspect(search, target.incarnation);
    if (client.uptime >= target.nextDialAt) {
      target.isDialed = true;
      target.nextDialAt = client.uptime + (target.sweepInterval ?? REDIAL_INTERVAL_MS);
      if (target.sweepInterval === undefined) startAttempt(client, url);
      else startSweepAttempt(client, url);
    }
  }
}

export function followRedirect(client: Client, { node, epoch = 0 }: Redirect): void {
  const isNewEpoch = epoch > client.epoch;
  observeEpoch(client, epoch);
  if (isNewEpoch) client.promotionDeadline = 0;
  client.search ??= createSearch(client, [node.url]);
  const target = addTarget(client.search, node.url, client.uptime);
  // A repeated redirect keeps the schedule, so that nodes with outdated caches cause no tight loop.
  if (isNewEpoch || target.incarnation !== node.incarnation) {
    target.incarnation = node.incarnation;
    target.redirectedAt = target.nextDialAt = client.uptime;
    target.sweepInterval = undefined;
  }
}

export function failAttempt(client: Client, failed: Attempt): void {
  closeAttempt(client, failed);
  if (!failed.isPassive) recordFailure(client, failed.url);
}

/** Schedules the next dial of the node at `url`, and suspects it if a redirect named it. */
function recordFailure(client: Client, url: string): void {
  const { search, uptime } = client;
  if (!search) return;
  const target = search.targets.get(url);
  if (target && target.sweepInterval === undefined) {
    addSuspect(search, target.incarnation);
    target.nextDialAt = uptime + target.retryDelay * (1 + client.config.getRandom() / 2);
    target.retryDelay = Math.min(2 * target.retryDelay, REDIAL_INTERVAL_MS);
  }
  // With no other attempt pending and no working link, the next node does not wait for its turn.
  const nextTarget = [...search.targets.values()].find(({ isDialed }) => !isDialed);
  if (nextTarget && !hasResumePending(client) && !findLink(client, isReady)) nextTarget.nextDialAt = uptime;
}

/** Starts again with one node, after `CAPACITY_RETRY_DELAY_MS`. */
export function postponeSearch(client: Client): void {
  closeAttempts(client, () => true);
  client.search = createSearch(client, []);
  const delay = CAPACITY_RETRY_DELAY_MS * (1 + 2 * client.config.getRandom());
  for (const target of client.search.targets.values()) target.nextDialAt += delay;
}

/**
 * Returns the owner and its standby, because the client cannot tell whether the owner failed or its own address
 * changed. A standby with a connection is asked by a ping instead.
 */
function listFirstUrls(client: Client): string[] {
  const { links, welcome } = client;
  if (!welcome) return [];
  const standbyUrls = welcome.fallback_urls?.slice(0, 1) ?? [];
  return [...standbyUrls.filter((url) => !hasReceivedWithin(client, links.get(url), ABANDON_TIMEOUT_MS)), welcome.node.url];
}

/** Schedules the first dials: `firstUrls` now, and every other known node in waves. */
function createSearch(client: Client, firstUrls: string[]): Search {
  const { config, uptime, welcome } = client;
  const search: Search = { targets: new Map(), suspects: welcome ? [welcome.node.incarnation] : [] };
  const shuffledSeeds = config.urls
    .map((url) => ({ url, rank: config.getRandom() }))
    .sort((first, second) => first.rank - second.rank)
    .map(({ url }) => url);
  const otherUrls = welcome ? [...(welcome.fallback_urls ?? []), welcome.node.url, ...shuffledSeeds] : shuffledSeeds;
  for (const url of firstUrls.length > 0 ? firstUrls : otherUrls.slice(0, 1)) addTarget(search, url, uptime);
  otherUrls.forEach((url, index) => addTarget(search, url, uptime + (1 + Math.floor(index / RACE_WIDTH)) * RACE_DELAY_MS));
  scheduleSweep(client, search);
  return search;
}

/** Returns the target with `url`, which it creates if there is none. */
export function addTarget(search: Search, url: string, firstDialAt: number): Target {
  const target = search.targets.get(url) ?? {
    nextDialAt: firstDialAt,
    retryDelay: FIRST_RETRY_DELAY_MS,
    isDialed: false,
    redirectedAt: 0,
  };
  search.targets.set(url, target);
  return target;
}

function addSuspect(search: Search, incarnation: string | undefined): void {
  if (incarnation && !search.suspects.includes(incarnation))
    search.suspects = [...search.suspects, incarnation].slice(-MAX_SUSPECTS);
}

/** A hello that may have reached the owner may have displaced the primary connection already, so it runs to its end. */
function cancelSearch(client: Client): void {
  if (!client.search) return;
  client.search = undefined;
  closeAttempts(client, ({ hasReplied, hasSentHello, isPassive, url }) => {
    return !isPassive && (!hasSentHello || (!isAwaitingPromotion(client) && (hasReplied || isOtherNode(client, url))));
  });
}

/** Reports whether `url` is known not to lead to the owner. A seed may be a load balancer. */
function isOtherNode({ welcome }: Client, url: string): boolean {
  return (welcome?.fallback_urls ?? []).includes(url) || welcome?.link?.url === url;
}
