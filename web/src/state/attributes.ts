/** The reducer of attributes. A key may be `__proto__`, so records are only spread or built from entries, never assigned to. */

import { type AttributeValues, NAME_KEY, type ParticipantInfo } from "../protocol.js";

/** Returns `participant` after the event `sequence` has set `values`. */
export function setAttributes(participant: ParticipantInfo, values: AttributeValues, sequence: number): ParticipantInfo {
  const currentValues = new Map(Object.entries({ ...participant.attributes, [NAME_KEY]: participant.name }));
  const sequences = new Map(Object.entries(participant.attribute_sequences ?? {}));
  for (const [key, value] of Object.entries(values)) {
    if (value === "") sequences.delete(key);
    else if (value !== currentValues.get(key)) sequences.set(key, sequence);
  }
  const { [NAME_KEY]: name = participant.name, ...otherValues } = values;
  return {
    ...participant,
    name: name === "" ? undefined : name,
    attributes: mergeAttributes(participant.attributes, otherValues),
    attribute_sequences: toRecord([...sequences]),
  };
}

/** Returns `current` with `values`, whose empty ones delete their keys. */
export function mergeAttributes(current: AttributeValues | undefined, values: AttributeValues): AttributeValues | undefined {
  return toRecord(Object.entries({ ...current, ...values }).filter(([, value]) => value !== ""));
}

function toRecord<Value>(entries: [string, Value][]): Record<string, Value> | undefined {
  return entries.length > 0 ? Object.fromEntries(entries) : undefined;
}
