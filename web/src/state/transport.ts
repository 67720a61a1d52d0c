/** The signaling side of the media transport in use, which outlives a connection. */

import type { NegotiationOutput } from "../negotiator.js";
import { NEGOTIATION_TIMEOUT_MS, type TrackInfo, type Welcome } from "../protocol.js";
import { type AttachedClient, type Client, isAttached } from "./client.js";
import { closePreviousTransport } from "./handover.js";
import type { PathState } from "./io.js";
import { isJoinCanceled } from "./leave.js";
import { closePrimary, sendOnPrimary } from "./primary.js";
import { countSubscriptions, listTracks } from "./roster.js";
import { handleStandbyPath, isStandby, sendStandbyHello } from "./standby.js";

/**
 * How long each answer may be followed by the next offer at once. After it the client becomes stable before it offers
 * again, so that a collision settles even if the application never stops changing tracks.
 */
const MAX_OFFER_CHAIN_DURATION_MS = 1000;

export interface Transport {
  readonly id: number;
  /** The joined track ids of the last `setIntent`. */
  intentKey?: string;
  /** The intent has changed, but waits until the chain of offers has ended. */
  isIntentHeld?: boolean;
  /** The last time at which a step began without an outstanding offer. */
  stableAt: number;
  isReady: boolean;
  hasPendingOffer: boolean;
  offeredAt: number;
  receivingCount: number;
}

export function openTransport(client: Client, transportId: number): void {
  client.effects.push({ media: { type: "openTransport", transportId, iceServers: client.welcome?.ice_servers ?? [] } });
}

/** Puts in use the transport that `welcome` names: the standby's, or a new one. */
export function replaceTransport(client: Client, { transport_id: id, handover }: Welcome): void {
  closePreviousTransport(client);
  if (handover && client.transport?.isReady) {
    client.handover.previousId = client.transport.id;
    client.handover.startedAt = client.uptime;
  } else {
    closeTransport(client);
  }
  client.transport = {
    id,
    isReady: false,
    hasPendingOffer: false,
    offeredAt: client.uptime,
    stableAt: client.uptime,
    receivingCount: 0,
  };
  if (client.standby?.generation !== id) return openTransport(client, id);
  client.transport.isReady = client.standby.isReady ?? false;
  client.standby = undefined;
}

/** Repeats what may have been lost with the previous connection, and restarts ICE in case the address has changed. */
export function continueTransport(client: Client, transport: Transport, welcome: Welcome): void {
  transport.offeredAt = client.uptime;
  client.effects.push({ media: { type: "continueTransport", transportId: transport.id, iceServers: welcome.ice_servers ?? [] } });
}

export function listIntendedTracks(client: Client): TrackInfo[] {
  const { requests, roster, welcome } = client;
  if (isJoinCanceled(client)) return [];
  return requests.predictTracks(welcome ? listTracks(roster, welcome.identity) : []);
}

export function recordStableState({ transport, uptime }: Client): void {
  if (transport && !transport.hasPendingOffer) transport.stableAt = uptime;
}

/** Passes the intent to the transport in use, unless its chain of offers must end first. */
export function updateIntent(client: AttachedClient): void {
  const { transport, uptime } = client;
  const tracks = listIntendedTracks(client);
  const intentKey = tracks.map(({ id }) => id).join();
  const hasChanged = intentKey !== transport.intentKey;
  transport.isIntentHeld = hasChanged && uptime - transport.stableAt >= MAX_OFFER_CHAIN_DURATION_MS;
  if (!hasChanged || transport.isIntentHeld) return;
  transport.intentKey = intentKey;
  client.effects.push({ media: { type: "setIntent", transportId: transport.id, tracks } });
}

export function isNegotiationStuck({ primary, transport }: AttachedClient): boolean {
  return transport.hasPendingOffer && primary.receivedAt - transport.offeredAt >= NEGOTIATION_TIMEOUT_MS;
}

export function handleNegotiated(client: Client, transportId: number, output: NegotiationOutput): void {
  const { transport } = client;
  const { message, rejection } = output;
  if (message?.offer && isStandby(client, transportId)) return sendStandbyHello(client, message.offer);
  if (transport?.id !== transportId) return;
  transport.hasPendingOffer = output.hasPendingOffer;
  transport.receivingCount = output.receivingCount;
  if (message?.offer) transport.offeredAt = client.uptime;
  // Without a connection the message is dropped, and `continueTransport` repeats it.
  if (message && isAttached(client)) sendOnPrimary(client, { negotiation: message });
  rejection?.track_ids.forEach((trackId) => {
    client.effects.push({ session: { type: "trackRejected", trackId, reason: rejection.reason } });
  });
}

export function handlePathChanged(client: Client, transportId: number, state: PathState): void {
  if (isStandby(client, transportId)) return handleStandbyPath(client, state);
  if (client.transport?.id !== transportId) return;
  client.transport.isReady = state === "connected";
  if (state === "failed") rebuildTransport(client);
}

/**
 * Reports whether the transport carries packets or has none to carry. A transport that had none stays
 * ready during its first handshake, which is not a reconnect.
 */
export function isMediaReady(client: AttachedClient): boolean {
  const { roster, transport, welcome } = client;
  transport.isReady ||=
    roster.sequence >= welcome.sequence &&
    listIntendedTracks(client).length === 0 &&
    countSubscriptions(roster, welcome.identity) === 0;
  return transport.isReady;
}

/** Discards the transport. Only a hello creates one, so the connection is closed too. */
export function rebuildTransport(client: Client): void {
  closeTransport(client);
  closePrimary(client);
}

export function closeTransport(client: Client): void {
  if (client.transport) client.effects.push({ media: { type: "closeTransport", transportId: client.transport.id } });
  client.transport = undefined;
}
