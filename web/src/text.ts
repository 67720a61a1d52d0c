/** Checks of the application's text. A node ends the connection on an invalid message, so the SDK refuses it first. */

import { RsfuError } from "./error.js";
import { ALL_GROUPS, MAX_NAME_BYTES } from "./protocol.js";

const KEY_PATTERN = /^[\w.-]{1,64}$/;
const INVALID_NAME_CHARACTER = /[\p{Cc}\p{Cs}]/u;

/** Checks a topic or an attribute key. `field` names it in the error. */
export function assertKey(field: string, key: string): void {
  if (typeof key === "string" && KEY_PATTERN.test(key)) return;
  throw createInvalidMessageError(`${field} ${JSON.stringify(key)} is not 1 to 64 of A-Z a-z 0-9 _ . -`);
}

export function assertGroup(group: string): void {
  if (group !== ALL_GROUPS) assertKey("group", group);
}

/** Checks an identity or a display name. `field` names it in the error. */
export function assertName(field: string, name: unknown): void {
  if (typeof name === "string" && name !== "" && countTextBytes(name) <= MAX_NAME_BYTES && !INVALID_NAME_CHARACTER.test(name))
    return;
  throw createInvalidMessageError(`${field} must be 1 to ${MAX_NAME_BYTES} bytes of text without control characters`);
}

export function createInvalidMessageError(message: string): RsfuError {
  return new RsfuError({ code: "invalid_message", message });
}

export function countTextBytes(text: string): number {
  return new TextEncoder().encode(text).length;
}
