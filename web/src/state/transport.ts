/** The signaling side of a link's media transport. */

import type { NegotiationOutput } from "../negotiator.js";
import { CAPABILITY_CODECS, NEGOTIATION_TIMEOUT_MS, type TrackInfo } from "../protocol.js";
import type { PathState } from "./io.js";
import { isJoinCanceled } from "./leave.js";
import { closeLink, findLinkByTransport, isOpen, sendOnLink } from "./link.js";
import type { Client, OpenLink, Transport } from "./model.js";
import { countSubscriptions, listTracks } from "./roster.js";
import { redialOwner } from "./sweep.js";

/**
 * How long each answer may be followed by the next offer at once. After it the client becomes stable before it offers
 * again, so that a collision settles even if the application never stops changing tracks.
 */
const MAX_OFFER_CHAIN_DURATION_MS = 1000;

export function openTransport({ effects, uptime }: Client, id: number, iceServers: RTCIceServer[]): Transport {
  effects.push({ media: { type: "openTransport", transportId: id, iceServers } });
  return { id, isReady: false, hasPendingOffer: false, hasUplinks: false, offeredAt: uptime, stableAt: uptime };
}

/** Repeats what may have been lost with the previous connection, and restarts ICE in case the address has changed. */
export function continueTransport(client: Client, link: OpenLink, iceServers: RTCIceServer[]): void {
  const { transport, movesTransports: isControlled } = link;
  transport.offeredAt = client.uptime;
  transport.disconnectedAt = undefined;
  // The driver verifies the path. A resume without an outage keeps the state meanwhile.
  if (client.state !== "connected") transport.isReady = false;
  client.effects.push({ media: { type: "continueTransport", transportId: transport.id, iceServers, isControlled } });
}

export function listIntendedTracks(client: Client): TrackInfo[] {
  const { requests, roster, welcome } = client;
  if (isJoinCanceled(client)) return [];
  return requests.predictTracks(welcome ? listTracks(roster, welcome.identity) : []);
}

export function recordStableStates(client: Client): void {
  const { links, uptime, ownerLink } = client;
  for (const { transport } of links.values()) {
    if (!transport.hasPendingOffer) transport.stableAt = uptime;
  }
  if (!client.welcome) client.ownerStableAt = uptime;
  else if (ownerLink) client.ownerStableAt = ownerLink.transport.stableAt;
}

/** An owner without `CAPABILITY_CODECS` stores a pending track with the default codec, and may reject an offer of another. */
function predictCodec({ roster, welcome }: Client, track: TrackInfo): TrackInfo {
  if (!track.codec || !welcome) return track;
  const stored = listTracks(roster, welcome.identity).find(({ id }) => id === track.id);
  const { codec } = stored ?? (welcome.capabilities?.includes(CAPABILITY_CODECS) ? track : {});
  return { ...track, codec };
}

/** Passes the intent to `transport`, unless its chain of offers must end first. */
function updateIntent(client: Client, transport: Transport): void {
  const tracks = listIntendedTracks(client).map((track) => predictCodec(client, track));
  const intentKey = tracks.map(({ id, codec = "" }) => `${id}/${codec}`).join();
  const hasChanged = intentKey !== transport.intentKey;
  transport.isIntentHeld = hasChanged && client.uptime - transport.stableAt >= MAX_OFFER_CHAIN_DURATION_MS;
  if (!hasChanged || transport.isIntentHeld) return;
  transport.intentKey = intentKey;
  client.effects.push({ media: { type: "setIntent", transportId: transport.id, tracks } });
}

/** Offers a changed intent, and detects a stuck negotiation. */
export function advanceNegotiation(client: Client, link: OpenLink): void {
  const { connection, transport } = link;
  if (
    transport.hasPendingOffer &&
    !transport.hasQueuedMessage &&
    connection.receivedAt - transport.offeredAt >= NEGOTIATION_TIMEOUT_MS
  ) {
    return closeLink(client, link);
  }
  // If its first description is an offer, Chromium takes the controlling ICE role again with every later one.
  if (!link.movesTransports || transport.version !== undefined) updateIntent(client, transport);
  restartIceIfDisconnected(client, link);
  // A transport without media stays ready during its first handshake, which is not a reconnect.
  transport.isReady ||= !hasMedia(client);
}

/**
 * Restarts ICE once for each `disconnected`, because `failed` follows only after 10 s or more. It waits for a later
 * message on the connection: during an outage or a stall of the node, the offer would time out and close the link.
 */
function restartIceIfDisconnected(client: Client, { connection, transport, movesTransports: isControlled }: OpenLink): void {
  if (transport.hasPendingOffer) return;
  if (connection.receivedAt <= (transport.disconnectedAt ?? Infinity)) return;
  transport.disconnectedAt = undefined;
  client.effects.push({ media: { type: "restartIce", transportId: transport.id, isControlled } });
}

/** Reports whether the session may have a track to send or receive. */
function hasMedia(client: Client): boolean {
  const { roster, welcome } = client;
  if (!welcome || roster.sequence < welcome.sequence) return true;
  return listIntendedTracks(client).length > 0 || countSubscriptions(roster, welcome.identity) > 0;
}

export function handleNegotiated(
  client: Client,
  transportId: number,
  output: NegotiationOutput,
  hasQueuedMessage?: boolean,
): void {
  const link = findLinkByTransport(client, transportId);
  if (!link) return;
  const { message, rejection, hasPendingOffer } = output;
  link.transport.hasPendingOffer = hasPendingOffer;
  link.transport.hasUplinks ||= !hasPendingOffer;
  if (message?.offer ?? link.transport.hasQueuedMessage) link.transport.offeredAt = client.uptime;
  link.transport.hasQueuedMessage = hasQueuedMessage;
  // Without a connection the message is dropped, and `continueTransport` repeats it.
  if (message && isOpen(link)) sendOnLink(client, link, { negotiation: message });
  if (!rejection) return;
  // Every replica rejects the track, and the first one ends it.
  for (const { id: trackId } of listIntendedTracks(client).filter(({ id }) => rejection.track_ids.includes(id))) {
    client.effects.push({ session: { type: "trackRejected", trackId, reason: rejection.reason } });
  }
}

export function handlePathChanged(client: Client, transportId: number, state: PathState): void {
  const link = findLinkByTransport(client, transportId);
  if (!link) return;
  if (link.transport.isSilent && state === "connected") redialOwner(client);
  link.transport.isReady = state === "connected";
  if (state !== "disconnected") link.transport.disconnectedAt = undefined;
  else if (!link.transport.isSilent) link.transport.disconnectedAt = client.uptime;
  link.transport.isSilent = state === "disconnected";
  if (state === "failed") closeLink(client, link);
}

/** The restart waits for the node's next message, as after `disconnected`. */
export function handleRestartNeeded(client: Client, transportId: number): void {
  const link = findLinkByTransport(client, transportId);
  if (link) link.transport.disconnectedAt ??= client.uptime;
}
