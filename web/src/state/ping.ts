/** Tells each replica what it needs to decide on a move. */

import { PASSIVE_INTERVAL_MS, type Ping, PING_INTERVAL_MS } from "../protocol.js";
import { hasResumePending } from "./attempt.js";
import { hasCurrentConnection, hasReceivedWithin, isOpen, isReady, sendOnLink } from "./link.js";
import type { Client, OpenLink } from "./model.js";
import { describeMovable } from "./move.js";
import { isMediaFlowing, isOwnerResponsive, isPrimary } from "./primary.js";
import { needsOwner } from "./search.js";
import { MIN_HELLO_TIMEOUT_MS, SILENCE_TIMEOUT_MS } from "./timers.js";

/** Does not wait for the interval with a change, for which a move may be waiting. */
export function sendPings(client: Client): void {
  for (const link of [...client.links.values()].filter(isOpen)) {
    const { connection } = link;
    const ping = buildPing(client, link);
    const report = JSON.stringify(ping);
    if (report === connection.reported && client.uptime < connection.nextPingAt) continue;
    const isInUse = isPrimary(client, link) || link === client.activeLink || ping.needs_owner;
    connection.reported = report;
    connection.nextPingAt = client.uptime + (isInUse ? PING_INTERVAL_MS : PASSIVE_INTERVAL_MS);
    // A replica answers at once, so silence shows that the connection was lost with the client's address.
    if (ping.needs_owner) connection.replyDeadline ??= client.uptime + MIN_HELLO_TIMEOUT_MS;
    // The owner must not trim the events that a pending hello asks for.
    sendOnLink(client, link, { ping: { ...ping, sequence: hasResumePending(client) ? 0 : client.roster.sequence } });
  }
}

function buildPing(client: Client, link: OpenLink): Omit<Ping, "sequence"> {
  if (!isPrimary(client, link)) {
    const movable = describeMovable(client, link);
    if (!needsOwner(client)) return { movable };
    return { movable, needs_owner: true, owner_silent: !isOwnerResponsive(client) && !isMediaFlowing(client) };
  }
  const { activeLink, links, welcome } = client;
  const target = welcome?.link?.urgent ? links.get(welcome.link.url) : undefined;
  const isAlive = hasCurrentConnection(target) && hasReceivedWithin(client, target, PASSIVE_INTERVAL_MS + SILENCE_TIMEOUT_MS);
  return {
    // The hello had no offer, so the transport may connect before it has the uplinks.
    ready_url: isReady(target) && isAlive && target?.transport.hasUplinks ? target.node.url : undefined,
    activation: activeLink === link ? undefined : activeLink?.activation,
    media_silent: link.transport.isSilent ? true : undefined,
  };
}
