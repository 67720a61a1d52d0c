/** An idle connection and transport at the node that will take the room next. A resume on it is an attempt with the same generation. */

import type { ClientMessage, Offer, ServerMessage, StandbyInfo, TrackInfo, Welcome } from "../protocol.js";
import { type Attempt, closeAttempts, dialNode, takeAttempts } from "./attempt.js";
import type { Client } from "./client.js";
import type { PathState } from "./io.js";
import { observeEpoch } from "./primary.js";
import { FIRST_RETRY_DELAY_MS } from "./timers.js";
import { listIntendedTracks, openTransport } from "./transport.js";

/** With the jitter, this delay keeps a standby's handshake from competing with the restore of the room. */
const MIN_STANDBY_DELAY_MS = 500;
const STANDBY_JITTER_MS = 1500;
/** Covers the dial, the hello and the DTLS handshake. */
const STANDBY_SETUP_TIMEOUT_MS = 5000;
/** Firefox reports `disconnected` after one lost consent check, and sends the next one up to 6 s later. */
const STANDBY_RECOVERY_TIMEOUT_MS = 7000;
/** Below the idle timeout of common proxies. */
const STANDBY_PING_INTERVAL_MS = 20_000;
/** Gives the offer of a client without tracks the one section that ICE and DTLS need. */
const PLACEHOLDER_TRACK: TrackInfo = { id: "standby", kind: "audio" };

export interface Standby {
  readonly generation: number;
  readonly url: string;
  readonly dialedAt: number;
  nextPingAt: number;
  offer?: Offer;
  /** Allows a resume. */
  isAnswered?: boolean;
  /** The transport is connected. */
  isReady?: boolean;
  /** Set when a ready transport disconnects. */
  recoveryDeadline?: number;
  /** The node has claimed the room. */
  isPromoted?: boolean;
}

export function isStandby(client: Client, generation: number): client is Client & { standby: Standby } {
  return client.standby?.generation === generation;
}

export function isStandbyUrgent(client: Client): boolean {
  return client.welcome?.standby?.urgent ?? false;
}

export function nameStandby(client: Client, welcome: Welcome, named: StandbyInfo | undefined): void {
  welcome.standby = named;
  scheduleStandby(client, 0);
  if (named?.urgent) client.handover.announcedTime = client.now;
}

/** Keeps a standby where the owner has named one. It changes nothing during a search. */
export function advanceStandby(client: Client): void {
  if (client.search) return;
  const { standby, uptime } = client;
  const url = client.config.keepStandby || isStandbyUrgent(client) ? client.welcome?.standby?.url : undefined;
  if (!standby) {
    if (url === undefined || uptime < client.nextStandbyAt) return;
    client.standby = { generation: dialNode(client, url), url, dialedAt: uptime, nextPingAt: uptime + STANDBY_PING_INTERVAL_MS };
  } else if (standby.url !== url || hasStandbyTimedOut(client, standby)) {
    closeStandby(client);
  } else if (uptime >= standby.nextPingAt) {
    standby.nextPingAt = uptime + STANDBY_PING_INTERVAL_MS;
    sendOnStandby(client, standby, { ping: { sequence: 0 } });
  }
}

/** Offers the session's real tracks, so that after a takeover they flow without a negotiation. */
export function openStandbyTransport(client: Client & { standby: Standby }): void {
  const transportId = client.standby.generation;
  const tracks = listIntendedTracks(client);
  openTransport(client, transportId);
  client.effects.push({ media: { type: "setIntent", transportId, tracks: tracks.length > 0 ? tracks : [PLACEHOLDER_TRACK] } });
}

export function sendStandbyHello(client: Client & { standby: Standby }, offer: Offer): void {
  const { config, standby, welcome } = client;
  if (!welcome?.standby) return closeStandby(client);
  standby.offer = offer;
  const request = { room: welcome.room, ticket: welcome.standby.ticket };
  const hello = { standby: request, store_id: welcome.store_id, secret: config.secret, generation: standby.generation, offer };
  sendOnStandby(client, standby, { hello });
}

/** Handles a message on a standby connection that has no resume pending. */
export function handleStandbyMessage(client: Client & { standby: Standby }, message: ServerMessage): void {
  const { standby } = client;
  observeEpoch(client, message.epoch ?? 0);
  if (message.promotion) {
    standby.isPromoted = true;
  } else if (message.standby_answer && standby.offer && !standby.isAnswered) {
    standby.isAnswered = true;
    client.effects.push({
      media: { type: "negotiate", transportId: standby.generation, message: { reply: message.standby_answer } },
    });
  } else if (message.error ?? message.redirect ?? message.welcome ?? message.standby_answer) {
    // An error, or the reply to a resume that was withdrawn.
    closeStandby(client);
  }
}

export function handleStandbyPath(client: Client & { standby: Standby }, state: PathState): void {
  const { standby, uptime } = client;
  if (standby.isReady && state === "disconnected") standby.recoveryDeadline = uptime + STANDBY_RECOVERY_TIMEOUT_MS;
  standby.isReady = state === "connected";
  if (state !== "failed") return;
  closeAttempts(client, (attempt) => isStandby(client, attempt.generation));
  closeStandby(client);
}

/** Cancels the resume on the standby connection, if it matches, and keeps the standby. */
export function withdrawFromStandby(client: Client, matches: (attempt: Attempt) => boolean): void {
  for (const attempt of takeAttempts(client, (attempt) => isStandby(client, attempt.generation) && matches(attempt))) {
    sendOnStandby(client, attempt, { withdraw: true });
  }
}

/** Returns the value of `ping.standby_url`. */
export function getReadyStandbyUrl(client: Client): string | undefined {
  return isStandbyUrgent(client) && client.standby?.isReady ? client.standby.url : undefined;
}

export function closeStandby(client: Client): void {
  if (!client.standby) return;
  const { generation } = client.standby;
  client.effects.push({ socket: { type: "close", generation } }, { media: { type: "closeTransport", transportId: generation } });
  client.standby = undefined;
  scheduleStandby(client, FIRST_RETRY_DELAY_MS);
}

/** Lets a disconnected transport recover, unless a planned handover is waiting for it. */
function hasStandbyTimedOut(client: Client, { dialedAt, isReady, recoveryDeadline = 0 }: Standby): boolean {
  const mayRecover = client.uptime < recoveryDeadline && !isStandbyUrgent(client);
  return !isReady && !mayRecover && client.uptime - dialedAt >= STANDBY_SETUP_TIMEOUT_MS;
}

function scheduleStandby(client: Client, urgentDelay: number): void {
  const delay = isStandbyUrgent(client) ? urgentDelay : MIN_STANDBY_DELAY_MS + client.config.getRandom() * STANDBY_JITTER_MS;
  client.nextStandbyAt = client.uptime + delay;
}

function sendOnStandby(client: Client, { generation }: Standby | Attempt, message: ClientMessage): void {
  client.effects.push({ socket: { type: "send", generation, message } });
}
