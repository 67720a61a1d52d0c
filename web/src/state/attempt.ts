/** Connections that have not been welcomed. */

import type { Attempt, Client } from "./model.js";
import { scheduleStandby } from "./standby.js";
import { DIAL_TIMEOUT_MS, FIRST_RETRY_DELAY_MS, MIN_HELLO_TIMEOUT_MS } from "./timers.js";

/** Applies to the oldest dial of a sweep, and of each other URL. It allows six round trips of 2 s, for an HTTP probe, TCP, TLS and the upgrade. */
const MAX_DIAL_TIMEOUT_MS = 12_000;
/**
 * Replaces `MAX_DIAL_TIMEOUT_MS` until a dial of the search has timed out. A browser runs one handshake per address at a
 * time, so a stalled node blocks the others behind its proxy.
 */
const FIRST_DIAL_TIMEOUT_MS = 3000;
/** Applies once a hello of the search has timed out, so that an overloaded node does not welcome only connections that have closed. */
const MAX_HELLO_TIMEOUT_MS = 5000;

export function startAttempt(client: Client, url: string): Attempt {
  const generation = ++client.lastGeneration;
  const attempt = { generation, url, receivedAt: client.uptime, hasSentHello: false, hasReplied: false, lastSentId: 0 };
  client.attempts.push(attempt);
  client.effects.push({ socket: { type: "dial", generation, url } });
  return attempt;
}

export function hasResumePending(client: Client): boolean {
  return client.attempts.some((attempt) => !attempt.isPassive);
}

export function findAttempt(client: Client, generation: number): Attempt | undefined {
  return client.attempts.find((attempt) => attempt.generation === generation);
}

export function hasHelloAt(client: Client, url: string): boolean {
  return client.attempts.some((attempt) => attempt.url === url && attempt.hasSentHello);
}

export function closeAttempts(client: Client, matches: (attempt: Attempt) => boolean): void {
  const closed = client.attempts.filter(matches);
  client.attempts = client.attempts.filter((attempt) => !closed.includes(attempt));
  for (const { generation } of closed) client.effects.push({ socket: { type: "close", generation } });
  if (closed.some((attempt) => attempt.isPassive)) scheduleStandby(client, FIRST_RETRY_DELAY_MS);
}

export function closeAttempt(client: Client, closed: Attempt): void {
  closeAttempts(client, (attempt) => attempt === closed);
}

/** Also closes a hello that has outlived its search, because no ping confirms events while it is pending. */
export function expireAttempts(client: Client): void {
  const { search } = client;
  const helloTimeout = search && !search.hasHelloExpired ? MIN_HELLO_TIMEOUT_MS : MAX_HELLO_TIMEOUT_MS;
  const hasDialExpired = search?.hasDialExpired;
  const dialedUrls = new Set<string>();
  closeAttempts(client, ({ receivedAt, hasSentHello, isPassive, isSweep, url: dialedUrl }) => {
    const url = isSweep ? "" : dialedUrl;
    const oldestDialTimeout = search && (!hasDialExpired || isPassive) ? FIRST_DIAL_TIMEOUT_MS : MAX_DIAL_TIMEOUT_MS;
    const dialTimeout = dialedUrls.has(url) ? DIAL_TIMEOUT_MS : oldestDialTimeout;
    const isExpired = client.uptime - receivedAt >= (hasSentHello ? helloTimeout : dialTimeout);
    if (isExpired && !hasSentHello && !isPassive && !dialedUrls.has(url) && search) search.hasDialExpired = true;
    if (!isExpired && !hasSentHello) dialedUrls.add(url);
    if (isExpired && hasSentHello && search) search.hasHelloExpired = true;
    return isExpired;
  });
}
