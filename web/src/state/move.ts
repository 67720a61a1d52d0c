/** Lets the standby continue the owner's transport. Its link then takes that transport in place of its own. */

import type { Negotiation, TransportVersion, Welcome } from "../protocol.js";
import { closeLink, findLink, findLinkByTransport, isOpen, sendOnLink } from "./link.js";
import type { Client, Link, OpenLink, Transport } from "./model.js";
import { getExpectedStandbyUrl, isStandbyUrgent } from "./standby.js";

/** No connection has this generation, so no node has a transport with this id. */
const NO_TRANSPORT_ID = 0;

/** Reports whether the link's transport has moved to another link. Its node may still be the owner. */
export function hasLostTransport(link: Link): boolean {
  return link.transport.id === NO_TRANSPORT_ID;
}

/** Records the version of the node's newest description. The browser applies the descriptions in their order. */
export function recordVersion(transport: Transport, { reply, offer }: Negotiation): void {
  for (const sdp of [reply?.outcome === "answered" ? reply.sdp : "", offer?.sdp ?? ""]) {
    const version = Number(/^o=\S+ \S+ (\d+)/m.exec(sdp)?.[1]);
    if (version > (transport.version ?? 0)) transport.version = version;
  }
}

/** Returns `Ping.movable` for the replica of `link`. Only that replica can tell whether the path to it works. */
export function describeMovable(client: Client, link: OpenLink): TransportVersion | undefined {
  const source = client.ownerLink;
  if (!link.movesTransports || !source?.movesTransports || source === link || hasLostTransport(source)) return undefined;
  const { id, version = 0 } = source.transport;
  return link.activation.epoch < client.epoch ? { transport_id: id, version } : undefined;
}

/** Passes the offer of the standby that the owner has named to the transport that it would continue. */
export function advanceContinuation(client: Client, { transport }: Link): void {
  const offered = client.links.get(getExpectedStandbyUrl(client) ?? "")?.connection?.continuation;
  const isOffered = offered?.transport_id === transport.id;
  const standby = { candidates: isOffered ? offered.candidates : [], isChecked: isOffered && offered.checked === true };
  const standbyKey = isOffered ? JSON.stringify(standby) : undefined;
  if (standbyKey === transport.standbyKey) return;
  transport.standbyKey = standbyKey;
  client.effects.push({ media: { type: "setStandby", transportId: transport.id, standby } });
}

/** The browser has followed the standby's nomination by itself, so this changes only the signaling. */
export function handleMove(client: Client, link: OpenLink, move: TransportVersion): void {
  const source = findLinkByTransport(client, move.transport_id);
  if (!source || hasLostTransport(source) || source.transport.version !== move.version) {
    // The two ends disagree about the streams, and the previous node can no longer use the transport either.
    if (source && source !== link) closeLink(client, source);
    return closeLink(client, link);
  }
  const { transport } = source;
  if (source !== link) {
    client.effects.push({ media: { type: "closeTransport", transportId: link.transport.id } });
    Object.assign(link, { transport, layers: source.layers, paused: source.paused });
    source.transport = { ...transport, id: NO_TRANSPORT_ID, isReady: false, hasPendingOffer: false, standbyKey: undefined };
    link.connection.continuation = undefined;
    client.activeLink = link;
    if (isStandbyUrgent(client)) client.leftUrl = source.node.url;
  }
  Object.assign(transport, { offeredAt: client.uptime, disconnectedAt: undefined, standbyKey: undefined });
  sendOnLink(client, link, { moved: move });
  client.effects.push({ media: { type: "moveTransport", transportId: transport.id, isRepeated: source === link } });
}

/**
 * Takes a refused welcome. Its sender may have continued the transport to the owner after the client had closed their link.
 * The next hello then asks for a new transport.
 */
export function closeIfContinued(client: Client, epoch: number, welcome: Welcome): void {
  const link = findLinkByTransport(client, welcome.transport_id);
  const isCurrent = Math.max(epoch, welcome.activation?.epoch ?? 0) >= client.epoch;
  if (isCurrent && link?.movesTransports && link.node.url !== welcome.node.url) closeLink(client, link);
}

/** Keeps a link without a transport only for the owner's events, while another link carries the media. */
export function closeLinkWithoutTransport(client: Client, link: Link): void {
  const hasMediaLink = findLink(client, (other) => other === client.activeLink && isOpen(other)) !== undefined;
  if (link !== client.ownerLink || !link.connection || !hasMediaLink) closeLink(client, link);
}
