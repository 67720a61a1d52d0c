/**
 * A probe follows a hint that the network has changed. It is a search for the owner beside the primary connection,
 * which may still work. The primary connection ends only when the owner has accepted its replacement.
 */

import { closeAttempts } from "./attempt.js";
import type { Client } from "./model.js";
import { isAttached, isOwnerResponsive, isPrimary } from "./primary.js";
import { RECONNECTING_TIMEOUT_MS, SILENCE_TIMEOUT_MS } from "./timers.js";

export function handleNetworkChanged(client: Client): void {
  if (client.primary && isOwnerResponsive(client)) {
    client.probeStartedAt = client.uptime;
    client.primary.predatesProbe = true;
  }
  for (const link of client.links.values()) {
    if (link.connection && !isPrimary(client, link)) link.connection.predatesNetworkChange = true;
  }
  closeAttempts(client, () => true);
  client.search = undefined;
  client.promotionDeadline = 0;
}

/**
 * Reports whether the primary connection has yet to prove that it survived a network change. A message in the first
 * `SILENCE_TIMEOUT_MS` is no proof, because it may have been in a buffer.
 */
export function isProbing(client: Client): boolean {
  if (!isAttached(client) || !client.primary.predatesProbe) return false;
  return client.ownerLink.connection.receivedAt - client.probeStartedAt < SILENCE_TIMEOUT_MS;
}

/** Reports whether a probe may be replacing a working connection, which the application need not know. */
export function isProbeRecent({ probeStartedAt, uptime }: Client): boolean {
  return uptime - probeStartedAt < RECONNECTING_TIMEOUT_MS;
}
