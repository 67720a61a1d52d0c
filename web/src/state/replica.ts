/** Handles what any replica may send on its link, and opens and closes links. */

import type { ServerMessage } from "../protocol.js";
import { handleActivation, handleNewOwner } from "./activation.js";
import { closeAttempts, startAttempt } from "./attempt.js";
import { restartPreferences, sendPreferencesIfDue } from "./layers.js";
import { closeConnection, closeLink, hasCurrentConnection, hasReceivedWithin, isOpen } from "./link.js";
import type { Attempt, Client, Connection, OpenLink } from "./model.js";
import { advanceContinuation, closeLinkWithoutTransport, handleMove, hasLostTransport, recordVersion } from "./move.js";
import { acceptOwner, handleOwnerMessage, isAttached, isPrimary } from "./primary.js";
import { followRedirect } from "./search.js";
import { getExpectedStandbyUrl } from "./standby.js";
import { keepsStandbyInSearch } from "./targets.js";
import { ABANDON_TIMEOUT_MS, DIAL_TIMEOUT_MS, SILENCE_TIMEOUT_MS } from "./timers.js";
import { advanceNegotiation } from "./transport.js";

/** How long a link stays open after its last use, for the packets of publishers that switch later, and for retransmissions. */
const UNUSED_LINK_TIMEOUT_MS = 3000;

export function handleLinkMessage(client: Client, link: OpenLink, message: ServerMessage): void {
  const { epoch = 0 } = message;
  // The answer may be queued behind this message.
  if (!hasReceivedWithin(client, link, SILENCE_TIMEOUT_MS)) link.transport.offeredAt = client.uptime;
  link.connection.receivedAt = client.uptime;
  link.connection.replyDeadline = undefined;
  // The replica has lost the room.
  if (isPrimary(client, link) && epoch === 0 && !message.error) client.primary = undefined;
  if (message.heartbeat) link.connection.continuation = message.heartbeat.continues;
  if (message.welcome && epoch >= client.epoch) {
    // The owner has reversed the activation of the standby that has its transport.
    if (hasLostTransport(link)) return closeLink(client, link);
    link.paused = undefined;
    restartPreferences(client, link);
    acceptOwner(client, link, epoch, message.welcome, 0);
  } else if (message.move) {
    handleMove(client, link, message.move);
  } else if (message.negotiation) {
    if (hasLostTransport(link)) return;
    recordVersion(link.transport, message.negotiation);
    link.transport.hasQueuedMessage = true;
    client.effects.push({ media: { type: "negotiate", transportId: link.transport.id, message: message.negotiation } });
  } else if (message.paused) {
    link.paused = message.paused;
  } else if (message.speakers) {
    link.connection.speakers = message.speakers.identities;
  } else if (message.packet_time) {
    link.connection.packetTimeMs = message.packet_time.ms;
  } else if (message.quality) {
    link.connection.pendingQuality = message.quality;
  } else if (message.layers) {
    link.layers = message.layers;
  } else if (message.new_owner) {
    handleNewOwner(client, message.new_owner);
  } else if (message.redirect) {
    closeConnection(client, link);
    followRedirect(client, message.redirect);
  } else if (message.error?.code === "transport_failed") {
    closeLink(client, link);
  } else if (isAttached(client) && link === client.ownerLink) {
    handleOwnerMessage(client, message);
  } else if (message.error) {
    closeConnection(client, link);
  } else if (message.heartbeat) {
    handleActivation(client, link, message.heartbeat.activation);
  }
}

/** Negotiates on every link, and closes those that are dead or unused. A `move` can follow the next owner's welcome. */
export function advanceLinks(client: Client): void {
  for (const link of client.links.values()) {
    if (link.connection && hasTimedOut(client, link.connection)) closeConnection(client, link);
    if (hasLostTransport(link)) {
      closeLinkWithoutTransport(client, link);
    } else if (link === client.ownerLink || link === client.activeLink || link.node.url === getExpectedStandbyUrl(client)) {
      link.usedAt = client.uptime;
    } else if ((!link.connection && !link.movesTransports) || client.uptime - link.usedAt >= UNUSED_LINK_TIMEOUT_MS) {
      closeLink(client, link);
    }
    if (isOpen(link)) sendPreferencesIfDue(client, link);
    if (hasLostTransport(link)) continue;
    if (link.movesTransports) advanceContinuation(client, link);
    if (isOpen(link)) advanceNegotiation(client, link);
  }
}

function hasTimedOut({ uptime }: Client, { receivedAt, replyDeadline = Infinity }: Connection): boolean {
  return uptime - receivedAt >= ABANDON_TIMEOUT_MS || uptime >= replyDeadline;
}

/** Leaves the standby to the search, if there is one. */
export function dialStandbyIfDue(client: Client): void {
  const url = getExpectedStandbyUrl(client);
  if ((client.search && !keepsStandbyInSearch(client)) || !client.primary || url === undefined) return;
  if (client.leave?.cancelsJoin || (client.uptime < client.nextStandbyAt && url !== client.leftUrl)) return;
  if (client.search) closeAttempts(client, (held) => held.url === url && !held.isPassive && held.hasReplied);
  const isInProgress = (attempt: Attempt): boolean => attempt.url === url && !isSlowStandbyDial(client, attempt);
  if (!hasCurrentConnection(client.links.get(url)) && !client.attempts.some(isInProgress)) {
    startAttempt(client, url).isPassive = true;
    client.leftUrl = undefined;
  }
}

/** Reports whether a dial may have stalled. It continues beside the next one, in case the link is only slow. */
function isSlowStandbyDial({ uptime }: Client, { isPassive = false, hasSentHello, receivedAt }: Attempt): boolean {
  return isPassive && !hasSentHello && uptime - receivedAt >= DIAL_TIMEOUT_MS;
}
