/** Decides which replica the publishers send to. */

import { type Activation, compareActivations, type Paused, type Redirect } from "../protocol.js";
import { hasReceivedWithin } from "./link.js";
import type { Client, Link } from "./model.js";
import { hasLostTransport } from "./move.js";
import { isAttached, observeEpoch } from "./primary.js";
import { followRedirect } from "./search.js";
import { RECONNECTING_TIMEOUT_MS } from "./timers.js";

/** How long the client waits, without a search, for the welcome of a replica that is taking the room over. */
const PROMOTION_TIMEOUT_MS = 1000;

/** Records the activation of the replica of `link`, which may be absent or repeated. */
export function handleActivation(client: Client, link: Link, activation: Activation | undefined): void {
  if (!activation || compareActivations(activation, link.activation) <= 0) return;
  link.activation = activation;
  observeEpoch(client, activation.epoch);
  if (activation.epoch === client.epoch) awaitPromotion(client, link);
}

function awaitPromotion(client: Client, link: Link): void {
  client.promotionDeadline = client.uptime + PROMOTION_TIMEOUT_MS;
  client.promotedIncarnation = link.node.incarnation;
}

/** Waits for the welcome on an existing link to the new owner, or else looks for that node. */
export function handleNewOwner(client: Client, owner: Redirect): void {
  const { node, epoch = 0 } = owner;
  if (epoch < client.epoch || (epoch === client.epoch && client.primary)) return;
  const link = client.links.get(node.url);
  if (link?.connection && link.node.incarnation === node.incarnation) {
    observeEpoch(client, epoch);
    awaitPromotion(client, link);
  } else {
    followRedirect(client, owner);
  }
}

/**
 * Chooses the link to send on: the responsive one with the highest activation of the current epoch. The client thus
 * returns to the owner if the standby that it has followed fails before its claim.
 */
export function selectActiveLink(client: Client): void {
  for (const link of client.links.values()) {
    const best = client.activeLink;
    if (hasLostTransport(link)) continue;
    if (link.activation.epoch === client.epoch && (!best || isPreferred(client, link, best))) client.activeLink = link;
  }
  const sendId = client.activeLink?.transport.id;
  const primaryId = isAttached(client) ? client.ownerLink.transport.id : undefined;
  const copyId = sendId === primaryId ? findCopyLink(client)?.transport.id : undefined;
  if (sendId !== client.selection.sendId || primaryId !== client.selection.primaryId || copyId !== client.selection.copyId) {
    client.selection = { sendId, primaryId, ...(copyId !== undefined && { copyId }) };
    client.effects.push({ media: { type: "selectTransports", selection: client.selection } });
  }
  reportPauses(client, client.activeLink?.paused);
}

function reportPauses(client: Client, paused: Paused | undefined): void {
  if (paused === client.paused) return;
  const [previous, next] = [client.paused, paused].map((message) => ({
    type: "paused" as const,
    trackIds: message?.track_ids ?? [],
    ...(message?.selection && { selection: message.selection }),
  }));
  client.paused = paused;
  if (next && JSON.stringify(next) !== JSON.stringify(previous)) client.effects.push({ session: next });
}

/** Only the standby that the owner names is known not to be active. A previous owner may still forward what it receives. */
function findCopyLink(client: Client): Link | undefined {
  const link = client.config.hedgesAudio && isAttached(client) ? client.links.get(client.welcome.link?.url ?? "") : undefined;
  return link?.takesAudioCopies && link !== client.activeLink ? link : undefined;
}

function isPreferred(client: Client, link: Link, other: Link): boolean {
  const isAlive = isReplicaAlive(client, link);
  if (link.activation.epoch === other.activation.epoch && isAlive !== isReplicaAlive(client, other)) return isAlive;
  return compareActivations(link.activation, other.activation) > 0;
}

/** Unlike the Go SDK, a page cannot read the activations on the media path. */
function isReplicaAlive(client: Client, link: Link): boolean {
  return hasReceivedWithin(client, link, RECONNECTING_TIMEOUT_MS);
}
