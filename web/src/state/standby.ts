/** Decides whether and when the client links to the node that the owner has named as its standby. */

import type { LinkInfo, Welcome } from "../protocol.js";
import type { Client } from "./model.js";

/** With the jitter, this delay keeps a standby's handshake from competing with the restore of the room. */
const MIN_STANDBY_DELAY_MS = 400;
const STANDBY_JITTER_MS = 800;

export function nameStandby(client: Client, welcome: Welcome, named: LinkInfo | undefined): void {
  welcome.link = named?.url ? named : undefined;
  scheduleStandby(client, 0);
}

export function isStandbyUrgent(client: Client): boolean {
  return client.welcome?.link?.urgent ?? false;
}

/** Returns the URL of the node that the owner has named, if the client keeps a link to it. */
export function getExpectedStandbyUrl(client: Client): string | undefined {
  return client.config.keepStandby || isStandbyUrgent(client) ? client.welcome?.link?.url : undefined;
}

export function scheduleStandby(client: Client, urgentDelay: number): void {
  const delay = isStandbyUrgent(client) ? urgentDelay : MIN_STANDBY_DELAY_MS + client.config.getRandom() * STANDBY_JITTER_MS;
  client.nextStandbyAt = client.uptime + delay;
}
