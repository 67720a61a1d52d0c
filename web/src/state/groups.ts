/** The rules of breakout groups, as Go's `protocol.Groups` has them. */

import { ALL_GROUPS, type GroupChange, type Groups, MAIN_GROUP, type ParticipantInfo } from "../protocol.js";

export function getGroup(groups: Groups | undefined, identity: string): string {
  return (groups && Object.hasOwn(groups, identity) ? groups[identity] : undefined) ?? MAIN_GROUP;
}

/** Reports whether `groups` let `receiver` get the media of `sender`. A hidden participant receives every group. */
export function canReceive(groups: Groups | undefined, receiver: ParticipantInfo | undefined, sender: string): boolean {
  if (!groups || !receiver || receiver.kind) return true;
  const [senderGroup, receiverGroup] = [getGroup(groups, sender), getGroup(groups, receiver.identity)];
  return senderGroup === ALL_GROUPS || senderGroup === (receiverGroup === ALL_GROUPS ? MAIN_GROUP : receiverGroup);
}

/** Returns undefined if everyone is in the main group after `changes`. */
export function applyGroupChanges(groups: Groups | undefined, changes: readonly GroupChange[]): Groups | undefined {
  const next = new Map([...Object.entries(groups ?? {}), ...changes.map(({ identity, group }) => [identity, group] as const)]);
  const assigned = [...next].filter(([, group]) => group !== MAIN_GROUP);
  return assigned.length > 0 ? Object.fromEntries(assigned) : undefined;
}
