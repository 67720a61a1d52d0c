/** The session's attachment to the owner, which carries events, requests and outcomes. */

import {
  type Heartbeat,
  isFinalError,
  type Outcome,
  PING_INTERVAL_MS,
  type RoomEvent,
  type ServerMessage,
  type Welcome,
} from "../protocol.js";
import { closeAttempts } from "./attempt.js";
import { endSession, handleFinalError, isJoinCanceled } from "./leave.js";
import { closeConnection, hasReceivedWithin, sendOnLink } from "./link.js";
import { handleLossy, handlePage, recordCapabilities } from "./messages.js";
import type { AttachedClient, Client, Link, OpenLink } from "./model.js";
import { reportModeratedJoin, reportModeration } from "./moderation.js";
import { applyEvent, createRoster, listTracks } from "./roster.js";
import { nameStandby } from "./standby.js";
import { MEDIA_SILENCE_TIMEOUT_MS, RECONNECTING_TIMEOUT_MS, RESEND_DELAY_MS, SILENCE_TIMEOUT_MS } from "./timers.js";

export function isAttached(client: Client): client is AttachedClient {
  return client.primary !== undefined;
}

export function isPrimary(client: Client, link: Link | undefined): boolean {
  return isAttached(client) && link === client.ownerLink;
}

/** Makes `link` the primary one. The hello that `welcome` answers, if any, had the requests up to `lastSentId`. */
export function acceptOwner(client: Client, link: OpenLink, epoch: number, welcome: Welcome, lastSentId: number): void {
  const { connection, node } = link;
  // A later hello at the same node may already have displaced this connection, so it runs to its end.
  closeAttempts(client, (other) => other.url !== node.url || !other.hasSentHello || other.generation < connection.generation);
  if (!client.welcome) {
    client.roster = createRoster(welcome.sequence, welcome.participants ?? [], welcome.room_info);
    if (!isJoinCanceled(client)) reportModeratedJoin(client, listTracks(client.roster, welcome.identity));
  }
  client.welcome = welcome;
  client.epoch = epoch;
  client.search = undefined;
  client.promotionDeadline = 0;
  client.primary = { lastSentId };
  client.ownerLink = link;
  // A collision outlives its transport, so the chain of offers does not start anew.
  if (link.transport.hasPendingOffer)
    link.transport.stableAt = Math.min(link.transport.stableAt, client.ownerStableAt ?? Infinity);
  link.activation = { epoch };
  connection.nextPingAt = Math.min(connection.nextPingAt, client.uptime + PING_INTERVAL_MS);
  recordCapabilities(client, welcome.capabilities);
  client.effects.push({ session: { type: "attached", epoch, welcome, roster: client.roster } });
  nameStandby(client, welcome, welcome.link);
}

/** Ends the attachment to an owner that is known to be stale. Its link stays, for media. */
export function observeEpoch(client: Client, epoch: number): void {
  if (epoch <= client.epoch) return;
  client.epoch = epoch;
  client.primary = undefined;
}

/** Handles what counts only on the primary link. */
export function handleOwnerMessage(
  client: AttachedClient,
  { events, outcome, heartbeat, lossy, history, error }: ServerMessage,
): void {
  // A canceled join may have no roster.
  if (events && !isJoinCanceled(client)) applyEvents(client, events);
  else if (outcome) handleOutcome(client, outcome);
  else if (heartbeat) handleHeartbeat(client, heartbeat);
  else if (lossy) handleLossy(client, lossy);
  else if (history) handlePage(client, history);
  else if (error && isFinalError(error)) handleFinalError(client, error);
  else if (error) closeConnection(client, client.ownerLink);
}

/**
 * Reports whether the primary link works, even if the owner cannot commit. While media arrives, a short silence is
 * only a TCP retransmission.
 */
export function isOwnerResponsive(client: Client): boolean {
  const hasOwnerMedia = client.activeLink === client.ownerLink && isMediaFlowing(client);
  return (
    isAttached(client) &&
    hasReceivedWithin(client, client.ownerLink, hasOwnerMedia ? RECONNECTING_TIMEOUT_MS : SILENCE_TIMEOUT_MS)
  );
}

export function isMediaFlowing({ mediaDeadline, uptime }: Client): boolean {
  return uptime < mediaDeadline;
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
  recordCapabilities(client, heartbeat.capabilities);
  const { primary } = client;
  // A node of the previous release is degraded whenever its store is late, which says nothing about the other nodes.
  // The first such heartbeat only makes a driver report the age of the media.
  // A node that also sends `cannot_commit` is degraded only while it forwards nothing, although its RTCP still arrives.
  const hasMedia = client.uptime < client.mediaDeadline + MEDIA_SILENCE_TIMEOUT_MS && !heartbeat.cannot_commit;
  primary.isIsolated =
    primary.isDegraded && heartbeat.degraded && !heartbeat.search_url && (primary.isIsolated === true || !hasMedia);
  primary.isDegraded = heartbeat.degraded;
  primary.searchUrl = heartbeat.search_url;
  if (heartbeat.fallback_urls) client.welcome.fallback_urls = heartbeat.fallback_urls;
  if (heartbeat.recovery_url) client.welcome.recovery_url = heartbeat.recovery_url;
  if (heartbeat.link) nameStandby(client, client.welcome, heartbeat.link);
}

export function sendRequests(client: Client): void {
  if (!isAttached(client)) return;
  const { primary } = client;
  if (client.uptime >= (primary.resendAt ?? Infinity)) {
    primary.resendAt = undefined;
    primary.lastSentId = 0;
  }
  for (const request of client.requests.listSendable()) {
    if (request.id <= primary.lastSentId) continue;
    primary.lastSentId = request.id;
    sendOnLink(client, client.ownerLink, { request });
  }
}
