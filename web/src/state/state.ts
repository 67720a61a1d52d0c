/** Derives what the application sees of the connection. */

import { isJoinCanceled } from "./leave.js";
import { findLink, hasReceivedWithin, isOpen, isReady } from "./link.js";
import type { Client } from "./model.js";
import { isProbeRecent } from "./probe.js";
import { RECONNECTING_TIMEOUT_MS } from "./timers.js";

export function publishState(client: Client): void {
  const { activeLink: link } = client;
  const isServed =
    isOpen(link) &&
    hasReceivedWithin(client, link, RECONNECTING_TIMEOUT_MS) &&
    link.activation.epoch === client.epoch &&
    isReady(link);
  if (isServed) client.servedAt = Math.max(client.servedAt, link.connection.receivedAt);
  const wasConnected = client.state === "connected";
  if (isServed === wasConnected || isJoinCanceled(client)) return;
  if (wasConnected && (isChangingLinks(client) || isProbeRecent(client))) return;
  client.state = isServed ? "connected" : "reconnecting";
  client.effects.push({ session: { type: "stateChanged", state: client.state } });
}

/** Reports whether the client was served a moment ago and has a link that can take over. */
function isChangingLinks(client: Client): boolean {
  return client.uptime - client.servedAt < RECONNECTING_TIMEOUT_MS && findLink(client, isReady) !== undefined;
}
