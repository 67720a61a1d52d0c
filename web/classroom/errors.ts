/** The SDK's error codes and messages are for developers. Users get these sentences. */

import { RsfuError } from "../src/index.js";

const SENTENCE_BY_CODE: Record<string, string | undefined> = {
  banned: "You are not allowed in this class.",
  history_full: "The class cannot store more messages from you.",
  join_timeout: "No server responded.",
  message_too_large: "That message is too long.",
  muted_by_moderator: "A moderator has just muted you.",
  no_capacity: "All servers are full.",
  not_in_group: "Your group has changed, so that was not sent.",
  outcome_unknown: "The class ended before your change was confirmed.",
  permission_denied: "You are not allowed to do that in this class.",
  rate_limited: "That was too fast. Wait a moment and try again.",
  room_closed: "The class is over.",
  room_full: "The class is full.",
  session_expired: "You were offline for too long.",
  session_removed: "A moderator has removed you from the class.",
  session_replaced: "You have joined this class in another tab.",
  token_revoked: "Your invitation is no longer valid.",
};

/** By the name of the `DOMException` with which the browser refuses a device or a screen. */
const SENTENCE_BY_NAME: Record<string, string | undefined> = {
  NotAllowedError: "The browser has no permission to use it.",
  NotFoundError: "The browser has found no such device.",
  NotReadableError: "Another program may be using it.",
};

export function describeError(error: unknown): string {
  if (error instanceof DOMException) return SENTENCE_BY_NAME[error.name] ?? error.message;
  if (!(error instanceof RsfuError)) return error instanceof Error ? error.message.trim() : String(error);
  console.warn(error);
  return SENTENCE_BY_CODE[error.code] ?? "Something went wrong.";
}
