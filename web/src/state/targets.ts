/** The nodes of a search, and which of them it redials. */

import { MAX_SUSPECTS } from "../protocol.js";
import { hasHelloAt } from "./attempt.js";
import { hasReceivedWithin } from "./link.js";
import type { Client, Search, Target } from "./model.js";
import { isMediaFlowing, isOwnerResponsive, isPrimary } from "./primary.js";
import { isProbing } from "./probe.js";
import { SILENCE_TIMEOUT_MS } from "./timers.js";

/** Returns the target with `url`, which it creates if there is none. */
export function addTarget(search: Search, url: string): Target {
  const target = search.targets.get(url) ?? { url, dialCount: 0, dialedAt: 0, nextDialAt: 0, awaitedAt: 0 };
  search.targets.set(url, target);
  return target;
}

export function isLikely({ contact }: Search, { role, url }: Target): boolean {
  return role !== undefined || url === contact?.url;
}

export function addSuspect(search: Search, incarnation: string | undefined): void {
  if (incarnation && !search.suspects.includes(incarnation))
    search.suspects = [...search.suspects, incarnation].slice(-MAX_SUSPECTS);
}

/** Reports whether the owner responds but is degraded. The standby would hold an ordinary hello without making a link. */
export function keepsStandbyInSearch(client: Client): boolean {
  return isOwnerResponsive(client) && client.primary?.isDegraded === true;
}

/** Reports whether the node at `url` has neither a hello nor a link that is known to work. */
export function needsHello(client: Client, url: string): boolean {
  const link = client.links.get(url);
  if (hasHelloAt(client, url)) return false;
  if (keepsStandbyInSearch(client) && client.attempts.some((attempt) => attempt.isPassive && attempt.url === url)) return false;
  return !hasReceivedWithin(client, link, SILENCE_TIMEOUT_MS) || (isPrimary(client, link) && isProbing(client));
}

/** Reports whether a replica that is neither retiring nor cut off from the cluster sends media or messages. */
export function isServed(client: Client): boolean {
  const { activeLink, epoch, primary } = client;
  const isRetiring = activeLink !== undefined && activeLink.activation.epoch < epoch;
  return (
    (isMediaFlowing(client) || hasReceivedWithin(client, activeLink, SILENCE_TIMEOUT_MS)) && !isRetiring && !primary?.isDegraded
  );
}

/** Returns `delay` plus up to half as much. */
export function addJitter({ config }: Client, delay: number): number {
  return delay * (1 + config.getRandom() / 2);
}
