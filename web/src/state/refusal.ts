/** Decides when refusals that may come from a node of the wrong cluster, which has reused an address, end the session. */

import type { ErrorInfo, ServerMessage } from "../protocol.js";
import { endSession } from "./leave.js";
import type { Attempt, Client } from "./model.js";
import { failAttempt } from "./search.js";
import { addTarget } from "./targets.js";

/** A code ends the session only if it has been repeated for its timeout with no ordinary message between. */
const REFUSAL_TIMEOUTS_MS = new Map<string | undefined, number>([
  // These two wait for the default resume window.
  ["invalid_token", 30_000],
  ["other_store", 30_000],
  // The session's own cluster may only be down, so this exceeds any outage for which a user waits.
  ["other_cluster", 3_600_000],
]);

export function isWrongClusterRefusal(message: ServerMessage): boolean {
  return REFUSAL_TIMEOUTS_MS.has(message.error?.code);
}

/** Handles the reply to `refused` whose code is in `REFUSAL_TIMEOUTS_MS`. */
export function handleRefusal(client: Client, refused: Attempt, error: ErrorInfo): void {
  const { refusedSince, search, uptime } = client;
  const firstRefusedAt = refusedSince.get(error.code) ?? uptime;
  refusedSince.set(error.code, firstRefusedAt);
  const hasTimedOut = uptime - firstRefusedAt >= (REFUSAL_TIMEOUTS_MS.get(error.code) ?? Infinity);
  const isTokenRefusal = error.code === "invalid_token";
  if (isTokenRefusal && search) addTarget(search, refused.url).hasRefusedToken = true;
  if (isTokenRefusal && (hasTimedOut || hasEveryTargetRefusedToken(client))) endSession(client, error);
  else if (hasTimedOut) endSession(client, { code: "store_lost", message: "only nodes of another store reply" });
  else failAttempt(client, refused, error);
}

function hasEveryTargetRefusedToken({ search }: Client): boolean {
  return search !== undefined && [...search.targets.values()].every((target) => target.hasRefusedToken);
}
