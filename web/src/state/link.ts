/** A link is the client's connection and transport to one replica of the room. There is one per node URL. */

import type { ClientMessage } from "../protocol.js";
import type { Client, Link, OpenLink } from "./model.js";
import { getExpectedStandbyUrl, scheduleStandby } from "./standby.js";
import { FIRST_RETRY_DELAY_MS } from "./timers.js";

export function isOpen(link: Link | undefined): link is OpenLink {
  return link?.connection !== undefined;
}

/** Reports whether `link` has a connection, and a transport that carries packets or has none to carry. */
export function isReady(link: Link | undefined): boolean {
  return isOpen(link) && link.transport.isReady;
}

/** Reports whether `link` has a connection that needs no replacement. */
export function hasCurrentConnection(link: Link | undefined): boolean {
  return isOpen(link) && !link.connection.predatesNetworkChange;
}

export function findLink(client: Client, matches: (link: Link) => boolean): Link | undefined {
  return [...client.links.values()].find(matches);
}

export function findLinkByGeneration(client: Client, generation: number): OpenLink | undefined {
  return [...client.links.values()].filter(isOpen).find((link) => link.connection.generation === generation);
}

export function findLinkByTransport(client: Client, transportId: number): Link | undefined {
  return findLink(client, (link) => link.transport.id === transportId);
}

/** Reports whether `link` has a connection whose last message is younger than `timeout`. */
export function hasReceivedWithin(client: Client, link: Link | undefined, timeout: number): boolean {
  return isOpen(link) && client.uptime - link.connection.receivedAt < timeout;
}

export function sendOnLink(client: Client, { connection }: OpenLink, message: ClientMessage): void {
  client.effects.push({ socket: { type: "send", generation: connection.generation, message } });
}

export function closeConnection(client: Client, link: Link): void {
  if (!link.connection) return;
  client.effects.push({ socket: { type: "close", generation: link.connection.generation } });
  link.connection = undefined;
  if (link === client.ownerLink) client.primary = undefined;
  else if (link.node.url === getExpectedStandbyUrl(client)) scheduleStandby(client, FIRST_RETRY_DELAY_MS);
}

/** Discards the transport. Only a hello creates one, so the connection is closed too. */
export function closeLink(client: Client, link: Link): void {
  closeConnection(client, link);
  if (link === client.ownerLink) client.ownerLink = undefined;
  if (link === client.activeLink) client.activeLink = undefined;
  client.links.delete(link.node.url);
  client.effects.push({ media: { type: "closeTransport", transportId: link.transport.id } });
}
