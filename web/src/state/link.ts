/** A link is the client's connection and transport to one replica of the room. There is one per node URL. */

import type { Activation, ClientMessage, NodeInfo, Preferences, Quality, Layers } from "../protocol.js";
import type { Client } from "./client.js";
import { getExpectedStandbyUrl, scheduleStandby } from "./standby.js";
import { FIRST_RETRY_DELAY_MS } from "./timers.js";
import type { Transport } from "./transport.js";

export interface Link {
  readonly node: NodeInfo;
  /** Undefined after it has closed. The transport outlives it, so that a resume needs no handshake. */
  connection?: Connection;
  readonly transport: Transport;
  /** The highest one that the replica has announced. Its epoch is 0 if there is none. */
  activation: Activation;
  pausedTrackIds: string[];
  /** The counts of the replica's last `layers` message, by track id. */
  layers?: Layers;
  usedAt: number;
  /** Its node has `CAPABILITY_AUDIO_COPIES`. Any other one would forward a copy as it does an original. */
  takesAudioCopies?: boolean;
}

/** A WebSocket that has been welcomed. */
export interface Connection {
  readonly generation: number;
  receivedAt: number;
  nextPingAt: number;
  /** The JSON of the last ping, without its sequence. */
  reported: string;
  /** The last preferences since the last welcome, and the earliest time for the next ones. */
  sentPreferences?: { preferences: Preferences; nextSendAt: number };
  /** The identities in the last `speakers` message. */
  speakers?: string[];
  /** The last `quality` message, until it has been reported. */
  pendingQuality?: Quality;
  /** The connection, which was not the primary one, may use an address that is about to fail. */
  predatesNetworkChange?: boolean;
  /** Closes the connection unless a message arrives before it. */
  replyDeadline?: number;
}

export type OpenLink = Link & { connection: Connection };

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
