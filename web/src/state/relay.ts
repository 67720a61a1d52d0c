/** A client whose connection passes through a relay keeps dialing the owner itself, so that it needs two nodes no longer than necessary. */

import { closeAttempts, hasResumePending, startAttempt } from "./attempt.js";
import type { Client } from "./model.js";
import { isAttached } from "./primary.js";
import { addJitter } from "./targets.js";
import { DIAL_TIMEOUT_MS } from "./timers.js";

/** The first follows the welcome, and the second each dial. Both have jitter. */
const FIRST_DIRECT_DIAL_DELAY_MS = 2000;
const DIRECT_DIAL_INTERVAL_MS = 4000;

/** Gives each dial `DIAL_TIMEOUT_MS`, because no ping confirms events while one is pending. */
export function dialOwnerDirectlyIfDue(client: Client): void {
  if (!isAttached(client) || !client.welcome.relay_url || client.search) return;
  const { primary, uptime } = client;
  closeAttempts(
    client,
    ({ isPassive, hasSentHello, receivedAt }) => !isPassive && !hasSentHello && uptime - receivedAt >= DIAL_TIMEOUT_MS,
  );
  primary.nextDirectDialAt ??= uptime + addJitter(client, FIRST_DIRECT_DIAL_DELAY_MS);
  if (uptime < primary.nextDirectDialAt || hasResumePending(client) || client.leave) return;
  primary.nextDirectDialAt = uptime + addJitter(client, DIRECT_DIAL_INTERVAL_MS);
  startAttempt(client, client.welcome.node.url);
}
