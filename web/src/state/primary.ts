/** Dispatches socket inputs, and runs the connection on which the session is attached. */

import {
  type ClientMessage,
  type Heartbeat,
  isFinalError,
  type Outcome,
  type Ping,
  PING_INTERVAL_MS,
  type RoomEvent,
  type ServerMessage,
} from "../protocol.js";
import { failAttempt, findAttempt, handleAttemptMessage, sendHello } from "./attempt.js";
import { type AttachedClient, type Client, endSession, isAttached } from "./client.js";
import { closePreviousTransportBefore, isPreparedForHandover } from "./handover.js";
import { handleFinalError, isJoinCanceled } from "./leave.js";
import { reportModeration } from "./moderation.js";
import { handleRefusal, isWrongClusterRefusal } from "./refusal.js";
import { applyEvent, listTracks } from "./roster.js";
import { followRedirect } from "./search.js";
import {
  closeStandby,
  getReadyStandbyUrl,
  handleStandbyMessage,
  isStandby,
  nameStandby,
  openStandbyTransport,
} from "./standby.js";
import { SILENCE_TIMEOUT_MS } from "./timers.js";
import { isNegotiationStuck, rebuildTransport, updateIntent } from "./transport.js";

/** Closes a silent connection. The owner has closed its end long before. */
const ABANDON_TIMEOUT_MS = 10_000;
/** Follows a `retry` outcome. */
const RESEND_DELAY_MS = 1000;

export interface PrimaryConnection {
  readonly generation: number;
  readonly epoch: number;
  isDegraded?: boolean;
  /** Set by a `networkChanged`. */
  predatesProbe?: boolean;
  receivedAt: number;
  nextPingAt: number;
  lastPing?: Ping;
  /** The last request sent on this connection. */
  lastSentId: number;
  /** When the pending requests are sent again. */
  resendAt?: number;
}

export function handleOpened(client: Client, generation: number): void {
  const attempt = findAttempt(client, generation);
  if (attempt) sendHello(client, attempt);
  else if (isStandby(client, generation)) openStandbyTransport(client);
}

export function handleReceived(client: Client, generation: number, message: ServerMessage): void {
  const attempt = findAttempt(client, generation);
  if (!isWrongClusterRefusal(message)) client.refusedSince.clear();
  if (!attempt && client.primary?.generation !== generation) {
    if (isStandby(client, generation)) handleStandbyMessage(client, message);
  } else if (attempt && message.error && isWrongClusterRefusal(message)) {
    handleRefusal(client, attempt, message.error);
  } else if (message.error && isFinalError(message.error)) {
    handleFinalError(client, message.error);
  } else if (attempt) {
    handleAttemptMessage(client, attempt, message);
  } else if (isAttached(client)) {
    handlePrimaryMessage(client, message);
  }
}

export function handleClosed(client: Client, generation: number): void {
  const attempt = findAttempt(client, generation);
  if (attempt) failAttempt(client, attempt);
  else if (client.primary?.generation === generation) closePrimary(client);
  else if (isStandby(client, generation)) closeStandby(client);
}

/** Closes the connection to an owner that is known to be stale. Its media is kept until there is a new transport. */
export function observeEpoch(client: Client, epoch: number): void {
  client.epoch = Math.max(client.epoch, epoch);
  if (client.primary && client.primary.epoch < client.epoch) closePrimary(client);
}

/** Sends what is due. Requests precede the offer that reflects them. */
export function advancePrimary(client: Client): void {
  if (!isAttached(client)) return;
  if (client.uptime - client.primary.receivedAt >= ABANDON_TIMEOUT_MS) return closePrimary(client);
  if (isNegotiationStuck(client)) return rebuildTransport(client);
  sendRequests(client);
  updateIntent(client);
  sendPingIfDue(client);
}

export function sendOnPrimary(client: AttachedClient, message: ClientMessage): void {
  client.effects.push({ socket: { type: "send", generation: client.primary.generation, message } });
}

export function closePrimary(client: Client): void {
  if (client.primary) client.effects.push({ socket: { type: "close", generation: client.primary.generation } });
  client.primary = undefined;
}

/** Reports whether the primary connection works, even if the owner cannot commit. */
export function isOwnerResponsive({ primary, uptime }: Client): boolean {
  return primary !== undefined && uptime - primary.receivedAt < SILENCE_TIMEOUT_MS;
}

function handlePrimaryMessage(client: AttachedClient, message: ServerMessage): void {
  // The answer may be queued behind this message.
  if (!isOwnerResponsive(client)) client.transport.offeredAt = client.uptime;
  client.primary.receivedAt = client.uptime;
  if (message.events) {
    // A canceled join may have no roster.
    if (!isJoinCanceled(client)) applyEvents(client, message.events);
  } else if (message.outcome) {
    handleOutcome(client, message.outcome);
  } else if (message.negotiation) {
    client.effects.push({ media: { type: "negotiate", transportId: client.transport.id, message: message.negotiation } });
  } else if (message.heartbeat) {
    handleHeartbeat(client, message.heartbeat);
  } else if (message.paused) {
    client.effects.push({ session: { type: "paused", trackIds: message.paused.track_ids ?? [] } });
  } else if (message.redirect) {
    closePrimary(client);
    followRedirect(client, message.redirect);
  } else if (message.error?.code === "transport_failed") {
    rebuildTransport(client);
  } else if (message.error) {
    closePrimary(client);
  }
}

function applyEvents(client: AttachedClient, events: RoomEvent[]): void {
  for (const event of events) {
    if (event.sequence <= client.roster.sequence) continue;
    const roster = applyEvent(client.roster, event);
    if (!roster) {
      const message = `${event.type} event ${event.sequence} cannot follow the roster at sequence ${client.roster.sequence}`;
      return endSession(client, { code: "invalid_message", message });
    }
    if (event.identity === client.welcome.identity) reportModeration(client, listTracks(client.roster, event.identity), event);
    client.roster = roster;
    closePreviousTransportBefore(client, event);
    client.effects.push({ session: { type: "applied", event, roster } });
  }
}

function handleOutcome(client: AttachedClient, outcome: Outcome): void {
  const request = client.requests.listSendable().find(({ id }) => id === outcome.request_id);
  // A request that was sent twice has two outcomes.
  if (!request) return;
  if (outcome.error && !isFinalError(outcome.error)) {
    client.primary.resendAt ??= client.uptime + RESEND_DELAY_MS;
  } else {
    client.requests.removeRequest(request);
    client.effects.push({ session: { type: "completed", outcome } });
  }
}

function handleHeartbeat(client: AttachedClient, heartbeat: Heartbeat): void {
  client.primary.isDegraded = heartbeat.degraded;
  client.handover.phase = heartbeat.handover;
  if (heartbeat.fallback_urls) client.welcome.fallback_urls = heartbeat.fallback_urls;
  if (heartbeat.standby) nameStandby(client, client.welcome, heartbeat.standby);
}

function sendRequests(client: AttachedClient): void {
  const { primary } = client;
  if (client.uptime >= (primary.resendAt ?? Infinity)) {
    primary.resendAt = undefined;
    primary.lastSentId = 0;
  }
  for (const request of client.requests.listSendable()) {
    if (request.id <= primary.lastSentId) continue;
    primary.lastSentId = request.id;
    sendOnPrimary(client, { request });
  }
}

/** Does not wait for the interval with a change that a handover is waiting for. */
function sendPingIfDue(client: AttachedClient): void {
  const { primary } = client;
  const ping = {
    // The owner must not trim the events that a pending hello asks for.
    sequence: client.attempts.length === 0 ? client.roster.sequence : 0,
    standby_url: getReadyStandbyUrl(client),
    media_ready: isPreparedForHandover(client) || undefined,
  };
  const hasChanged = ping.standby_url !== primary.lastPing?.standby_url || ping.media_ready !== primary.lastPing?.media_ready;
  if (!hasChanged && client.uptime < primary.nextPingAt) return;
  primary.lastPing = ping;
  primary.nextPingAt = client.uptime + PING_INTERVAL_MS;
  sendOnPrimary(client, { ping });
}
