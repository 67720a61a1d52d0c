/** The client's side of a planned move. */

import type { HandoverPhase, RoomEvent } from "../protocol.js";
import type { AttachedClient, Client } from "./client.js";
import type { TransportSelection } from "./io.js";
import { isOwnerResponsive } from "./primary.js";
import { countSubscriptions } from "./roster.js";
import { isStandbyUrgent } from "./standby.js";
import { RECONNECTING_TIMEOUT_MS } from "./timers.js";
import { isMediaReady } from "./transport.js";

/** How long after leaving the old owner a publisher switches without being told to. The old owner forwards for 1.8 s. */
const SWITCH_TIMEOUT_MS = 1200;
/** Also lets the old owner's last packets arrive. */
const PREVIOUS_TRANSPORT_TIMEOUT_MS = 3000;
const STREAM_STOPPING_EVENTS: readonly RoomEvent["type"][] = [
  "muted",
  "unpublished",
  "unsubscribed",
  "left",
  "replaced",
  "moderator_muted",
  "grants_changed",
];

export interface Handover {
  phase?: HandoverPhase;
  /** The transport to the old owner. */
  previousId?: number;
  startedAt: number;
  /** When the owner was last responsive while it planned a move. It is not on the run clock, because the owner's timer is not. */
  announcedTime: number;
  selection: TransportSelection;
}

export function advanceHandover(client: Client): void {
  if (isStandbyUrgent(client) && isOwnerResponsive(client)) client.handover.announcedTime = client.now;
  if (client.uptime - client.handover.startedAt >= PREVIOUS_TRANSPORT_TIMEOUT_MS) closePreviousTransport(client);
  selectTransports(client);
}

/** Keeps the old owner, whose forwarding table is frozen, from bypassing `event`. */
export function closePreviousTransportBefore(client: AttachedClient, event: RoomEvent): void {
  const isFromNewOwner = event.sequence > client.welcome.sequence || event.epoch === client.primary.epoch;
  if (isFromNewOwner && STREAM_STOPPING_EVENTS.includes(event.type)) closePreviousTransport(client);
}

export function closePreviousTransport(client: Client): void {
  const transportId = client.handover.previousId;
  if (transportId === undefined) return;
  client.handover.previousId = undefined;
  selectTransports(client);
  client.effects.push({ media: { type: "closeTransport", transportId } });
}

/** Reports whether the client is between two owners with its media flowing, which the application need not know. */
export function isMovingAsPlanned({ handover, now, transport }: Client): boolean {
  const isMediaFlowing = handover.previousId !== undefined || (transport?.isReady ?? false);
  return isMediaFlowing && now - handover.announcedTime < RECONNECTING_TIMEOUT_MS;
}

/** Returns the value of `ping.media_ready`. */
export function isPreparedForHandover(client: AttachedClient): boolean {
  const { handover, roster, transport, welcome } = client;
  if (handover.phase !== "prepare" || roster.sequence < welcome.sequence || transport.hasPendingOffer) return false;
  return isMediaReady(client) && transport.receivingCount === countSubscriptions(roster, welcome.identity);
}

function selectTransports({ effects, handover, now, transport }: Client): void {
  const previousId = handover.phase && handover.previousId;
  const isSwitching =
    previousId !== undefined && (handover.phase === "switch" || now - handover.announcedTime >= SWITCH_TIMEOUT_MS);
  const last = handover.selection;
  if (last.currentId === transport?.id && last.previousId === previousId && last.isSwitching === isSwitching) return;
  handover.selection = { currentId: transport?.id, previousId, isSwitching };
  effects.push({ media: { type: "selectTransports", selection: handover.selection } });
}
