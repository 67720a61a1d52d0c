/** The application's side of attributes: it checks a change before it is sent, and presents the roster's values. */

import { RsfuError } from "./error.js";
import {
  type AttributeChange,
  type AttributeValues,
  MAX_ATTRIBUTE_CHANGE_BYTES,
  MAX_ATTRIBUTE_CHANGE_KEYS,
  NAME_KEY,
  type ParticipantInfo,
} from "./protocol.js";
import { assertKey, assertName, countTextBytes, createInvalidMessageError } from "./text.js";

/** With the `u` flag, only an unpaired surrogate has the category Cs. */
const INVALID_VALUE_CHARACTER = /(?![\t\n\r])[\p{Cc}\p{Cs}]/u;

/** The values are users' text. Insert them into a page as text, never as HTML. */
export type Attributes = Readonly<Record<string, string | undefined>>;

/** `null` or the empty string deletes a key. A participant's key `name` is its display name. */
export type AttributeUpdate = Readonly<Record<string, string | null>>;

/** A change of the room and of any participants, which takes effect as a whole or not at all. */
export interface AttributeUpdates {
  room?: AttributeUpdate;
  /** By identity. */
  participants?: Readonly<Record<string, AttributeUpdate>>;
}

/** What the application has said about a participant. */
export interface ParticipantProfile {
  /** The display name, or else the identity. It is untrusted text. */
  readonly name: string;
  readonly attributes: Attributes;
  /** The sequence of the event that gave each attribute its value, unless the token did. It orders raised hands. */
  readonly attributeSequences: Readonly<Record<string, number | undefined>>;
}

export function buildProfile({
  identity,
  name = identity,
  attributes,
  attribute_sequences: sequences,
}: ParticipantInfo): ParticipantProfile {
  return { name, attributes: copyRecord(attributes), attributeSequences: copyRecord(sequences) };
}

/** The copy has no prototype, so that a key such as `constructor` is undefined unless it is set. */
export function copyRecord<Value>(record?: Record<string, Value>): Readonly<Record<string, Value>> {
  return Object.freeze(Object.assign(Object.create(null) as Record<string, Value>, record));
}

export function hasEqualValues(first: Readonly<Record<string, unknown>>, second: Readonly<Record<string, unknown>>): boolean {
  const keys = Object.keys(first);
  return keys.length === Object.keys(second).length && keys.every((key) => first[key] === second[key]);
}

/** Returns the wire form of `updates`. It refuses whatever a node would end the connection for. */
export function buildAttributeChange(updates: AttributeUpdates): AttributeChange {
  if (listEntries("change", updates).some(([key]) => key !== "room" && key !== "participants")) {
    throw new TypeError("change must have no other properties than room and participants");
  }
  const room = buildValues(updates.room ?? {});
  const participants = listEntries("participants", updates.participants ?? {})
    .map(([identity, update]) => [identity, buildValues(update)] as const)
    .filter(([, values]) => Object.keys(values).length > 0);
  for (const [identity, { [NAME_KEY]: name }] of participants) {
    assertName("identity", identity);
    if (name) assertName(NAME_KEY, name);
  }
  const entries = [room, ...participants.map(([, values]) => values)].flatMap((values) => Object.entries(values));
  if (entries.length === 0)
    throw createInvalidMessageError("change has no attribute, expected at least one in room or participants");
  const byteCount = countTextBytes([...entries.flat(), ...participants.map(([identity]) => identity)].join(""));
  if (entries.length > MAX_ATTRIBUTE_CHANGE_KEYS || byteCount > MAX_ATTRIBUTE_CHANGE_BYTES) {
    const message = `change has ${entries.length} keys and ${byteCount} bytes, the limits are ${MAX_ATTRIBUTE_CHANGE_KEYS} and ${MAX_ATTRIBUTE_CHANGE_BYTES}`;
    throw new RsfuError({ code: "attributes_too_large", message });
  }
  return { room, participants: Object.fromEntries(participants) };
}

function buildValues(update: AttributeUpdate): AttributeValues {
  const entries = listEntries("attributes", update).map(([key, value]): [string, string] => {
    assertKey("attribute key", key);
    if (value === null) return [key, ""];
    if (typeof value !== "string")
      throw new TypeError(`attribute ${key} has the type ${typeof value}, expected a string or null`);
    if (INVALID_VALUE_CHARACTER.test(value)) {
      throw createInvalidMessageError(
        `attribute ${key} has an unpaired surrogate, or a control character other than a tab or a line break`,
      );
    }
    return [key, value];
  });
  return Object.fromEntries(entries);
}

/** Refuses a `Map` or an array, whose content would be ignored or misread. */
function listEntries<Value>(field: string, record: Readonly<Record<string, Value>> | AttributeUpdates): [string, Value][] {
  if (Object.prototype.toString.call(record) !== "[object Object]") throw new TypeError(`${field} must be a plain object`);
  return Object.entries(record as Record<string, Value>);
}
