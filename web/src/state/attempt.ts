/** Connections that have not been welcomed. */

import { type Hello, type Offer, PING_INTERVAL_MS, type ServerMessage, type Welcome } from "../protocol.js";
import type { Client } from "./client.js";
import { getRoomName, isJoinCanceled } from "./leave.js";
import { reportModeratedJoin } from "./moderation.js";
import { closePrimary, observeEpoch } from "./primary.js";
import { createRoster, listTracks } from "./roster.js";
import { followRedirect, postponeSearch, recordFailure } from "./search.js";
import { closeStandby, isStandby, nameStandby, withdrawFromStandby } from "./standby.js";
import { continueTransport, replaceTransport } from "./transport.js";

/** Allows four round trips of 700 ms, for DNS, TCP, TLS and the upgrade. */
const DIAL_TIMEOUT_MS = 3000;
/** Three heartbeats of a node that holds the hello. */
const MIN_HELLO_TIMEOUT_MS = 1500;
/** Applies once a hello of the search has timed out, so that an overloaded node does not welcome only connections that have closed. */
const MAX_HELLO_TIMEOUT_MS = 5000;

export interface Attempt {
  readonly generation: number;
  readonly url: string;
  receivedAt: number;
  hasSentHello: boolean;
  /** Set by any message from the node. */
  hasReplied: boolean;
  isJoin?: boolean;
  /** Counts the attempt toward the limit of a sweep. */
  isSweep?: boolean;
  /** The last request in the hello. */
  lastSentId: number;
}

export function dialNode(client: Client, url: string): number {
  const generation = ++client.lastGeneration;
  client.effects.push({ socket: { type: "dial", generation, url } });
  return generation;
}

/** Uses the standby connection if it leads to `url`. */
export function startAttempt(client: Client, url: string): Attempt {
  const standby = client.standby?.isAnswered && client.standby.url === url ? client.standby : undefined;
  const generation = standby?.generation ?? dialNode(client, url);
  const attempt = { generation, url, receivedAt: client.uptime, hasSentHello: false, hasReplied: false, lastSentId: 0 };
  client.attempts.push(attempt);
  // The node has forgotten the standby's SDP. Repeating that offer restores it without an operation in the browser.
  if (standby) sendHello(client, attempt, standby.offer);
  return attempt;
}

export function findAttempt(client: Client, generation: number): Attempt | undefined {
  return client.attempts.find((attempt) => attempt.generation === generation);
}

/** Removes the attempts that match and returns them, with their connections still open. */
export function takeAttempts(client: Client, matches: (attempt: Attempt) => boolean): Attempt[] {
  const taken = client.attempts.filter(matches);
  client.attempts = client.attempts.filter((attempt) => !taken.includes(attempt));
  return taken;
}

export function closeAttempts(client: Client, matches: (attempt: Attempt) => boolean): void {
  for (const { generation } of takeAttempts(client, matches)) {
    if (isStandby(client, generation)) closeStandby(client);
    else client.effects.push({ socket: { type: "close", generation } });
  }
}

export function failAttempt(client: Client, failed: Attempt): void {
  closeAttempts(client, (attempt) => attempt === failed);
  recordFailure(client, failed.url);
}

/** Also closes a hello that has outlived its search, because no ping confirms events while it is pending. */
export function expireAttempts(client: Client): void {
  const { search } = client;
  const helloTimeout = search && !search.hasHelloExpired ? MIN_HELLO_TIMEOUT_MS : MAX_HELLO_TIMEOUT_MS;
  closeAttempts(client, ({ receivedAt, hasSentHello }) => {
    const isExpired = client.uptime - receivedAt >= (hasSentHello ? helloTimeout : DIAL_TIMEOUT_MS);
    if (isExpired && hasSentHello && search) search.hasHelloExpired = true;
    return isExpired;
  });
}

/** The hello of a new connection has no offer, so that only the attempt that wins costs an RTCPeerConnection. */
export function sendHello(client: Client, attempt: Attempt, offer?: Offer): void {
  // One URL has at most one hello. If two URLs lead to one node, `pending_generations` makes it refuse the second.
  closeAttempts(client, (other) => other !== attempt && other.url === attempt.url);
  const hello = { ...buildHello(client, attempt), offer };
  attempt.receivedAt = client.uptime;
  attempt.hasSentHello = true;
  if (hello.join) attempt.isJoin = client.hasSentJoin = true;
  attempt.lastSentId = hello.resume?.requests.at(-1)?.id ?? 0;
  client.effects.push({ socket: { type: "send", generation: attempt.generation, message: { hello } } });
}

export function handleAttemptMessage(client: Client, attempt: Attempt, message: ServerMessage): void {
  const { epoch = 0, welcome } = message;
  attempt.receivedAt = client.uptime;
  attempt.hasReplied = true;
  if (message.promotion) {
    observeEpoch(client, epoch);
  } else if (message.redirect) {
    closeAttempts(client, (other) => other === attempt);
    followRedirect(client, message.redirect);
  } else if (welcome && epoch >= client.epoch && canAcceptWelcome(client, attempt, welcome)) {
    acceptWelcome(client, attempt, epoch, welcome);
  } else if (message.error?.code === "no_capacity") {
    postponeSearch(client);
  } else if (welcome ?? message.error) {
    failAttempt(client, attempt);
  } else if (message.heartbeat && !client.search) {
    // The hello outlived its search in case it had reached the owner, but another node holds it.
    closeAttempts(client, (other) => other === attempt);
  }
}

function buildHello(client: Client, { generation, url }: Attempt): Hello {
  const { config, epoch, search, welcome } = client;
  const redirected = search?.targets.get(url)?.incarnation !== undefined;
  const pendingGenerations = client.attempts.map((other) => other.generation).filter((other) => other < generation);
  const hello = {
    secret: config.secret,
    generation,
    pending_generations: pendingGenerations,
    epoch,
    suspects: search?.suspects,
    redirected,
  };
  if (!welcome && !isJoinCanceled(client)) return { ...hello, join: config.join };
  const requests = client.requests.listSendable();
  return {
    ...hello,
    store_id: welcome?.store_id,
    resume: { room: getRoomName(client), sequence: client.roster.sequence, transport_id: client.transport?.id, requests },
  };
}

function canAcceptWelcome(client: Client, attempt: Attempt, welcome: Welcome): boolean {
  // The client may have discarded the transport that its hello asked to keep.
  return attempt.hasSentHello && [attempt.generation, client.transport?.id].includes(welcome.transport_id);
}

function acceptWelcome(client: Client, welcomed: Attempt, epoch: number, welcome: Welcome): void {
  closePrimary(client);
  takeAttempts(client, (attempt) => attempt === welcomed);
  // A standby that has not replied was lost together with the client's previous address.
  withdrawFromStandby(client, (attempt) => attempt.hasReplied);
  closeAttempts(client, () => true);
  if (!client.welcome) {
    client.roster = createRoster(welcome.sequence, welcome.participants ?? []);
    if (!isJoinCanceled(client)) reportModeratedJoin(client, listTracks(client.roster, welcome.identity));
  }
  const { generation, lastSentId } = welcomed;
  client.search = undefined;
  client.welcome = welcome;
  client.epoch = epoch;
  client.primary = { generation, epoch, lastSentId, receivedAt: client.uptime, nextPingAt: client.uptime + PING_INTERVAL_MS };
  client.effects.push({ session: { type: "attached", epoch, welcome, roster: client.roster } });

  if (client.transport?.id === welcome.transport_id) continueTransport(client, client.transport, welcome);
  else replaceTransport(client, welcome);
  client.handover.phase = welcome.handover;
  nameStandby(client, welcome, welcome.standby);
}
