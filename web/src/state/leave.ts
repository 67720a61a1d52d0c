/** Ends the session. It delivers a leave in bounded time, and cancels the join that a leave supersedes. */

import type { ErrorInfo } from "../protocol.js";
import { readRoomClaim } from "../token.js";
import { closeAttempts } from "./attempt.js";
import { closeLink, hasReceivedWithin } from "./link.js";
import type { Client } from "./model.js";

/** The default resume window, after which the cluster removes an absent session by itself. */
const LEAVE_TIMEOUT_MS = 30_000;
/**
 * The silence after which a leaving client closes a link. The checks on its transport would otherwise keep the session
 * present. An owner closes its end after the same silence.
 */
const LEAVING_LINK_TIMEOUT_MS = 3000;

export function startLeave(client: Client): void {
  if (client.leave) return;
  client.leave = { deadline: client.uptime + LEAVE_TIMEOUT_MS, cancelsJoin: !client.welcome };
  if (client.leave.cancelsJoin) closeAttempts(client, (attempt) => !attempt.hasSentHello);
}

export function isJoinCanceled(client: Client): boolean {
  return client.leave?.cancelsJoin ?? false;
}

/**
 * Reports whether a node has yet to answer a hello of a canceled join. A resume must wait for that answer, because it
 * could overtake the join and find no session to remove.
 */
export function isCanceledJoinPending(client: Client): boolean {
  return isJoinCanceled(client) && client.attempts.some((attempt) => attempt.isJoin);
}

/** Ends a client that has no session to remove, or no time left to remove it. */
export function advanceLeave(client: Client): void {
  closeSilentLinksIfLeaving(client);
  if (isJoinCanceled(client) && (!client.hasSentJoin || (getRoomName(client) === "" && !isCanceledJoinPending(client)))) {
    endSession(client, { code: "session_left" });
  } else if (client.leave && client.uptime >= client.leave.deadline) {
    endSession(client, { code: "leave_timeout", message: `no node confirmed the leave within ${LEAVE_TIMEOUT_MS / 1000} s` });
  }
}

function closeSilentLinksIfLeaving(client: Client): void {
  if (!client.leave || client.uptime < client.leave.deadline - LEAVE_TIMEOUT_MS + LEAVING_LINK_TIMEOUT_MS) return;
  for (const link of client.links.values()) {
    if (!hasReceivedWithin(client, link, LEAVING_LINK_TIMEOUT_MS)) closeLink(client, link);
  }
}

export function endSession(client: Client, error: ErrorInfo): void {
  closeAttempts(client, () => true);
  for (const link of client.links.values()) closeLink(client, link);
  client.search = undefined;
  client.state = "ended";
  client.effects.push({ session: { type: "ended", error } });
}

/** Ends the session. A canceled join that created no session has reached its goal. */
export function handleFinalError(client: Client, error: ErrorInfo): void {
  endSession(client, isJoinCanceled(client) && error.code === "session_not_found" ? { code: "session_left" } : error);
}

/**
 * Returns the room of the welcome, or before it the token's unverified claim. Returns "" for a malformed token, with
 * which no join can have succeeded.
 */
export function getRoomName({ config, welcome }: Client): string {
  return welcome?.room ?? readRoomClaim(config.join.token);
}
