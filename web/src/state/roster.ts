import type { AttributeChange, ParticipantInfo, RoomEvent, RoomInfo, TrackInfo } from "../protocol.js";
import { mergeAttributes, setAttributes } from "./attributes.js";
import { applyGroupChanges, canReceive } from "./groups.js";

/** The events that change one participant. One of a type that this version does not know changes nothing. */
const ROSTER_EVENT_TYPES: Record<
  Exclude<RoomEvent["type"], "message" | "skipped" | "attributes" | "recording" | "groups">,
  true
> = {
  joined: true,
  replaced: true,
  left: true,
  presence: true,
  published: true,
  unpublished: true,
  muted: true,
  unmuted: true,
  codec_fallback: true,
  subscribed: true,
  unsubscribed: true,
  moderator_muted: true,
  grants_changed: true,
};

/** The immutable state of a room after the event `sequence`. */
export interface Roster {
  readonly sequence: number;
  readonly participants: ReadonlyMap<string, ParticipantInfo>;
  readonly room: Readonly<RoomInfo>;
}

export function createRoster(sequence: number, participants: readonly ParticipantInfo[], room: RoomInfo = {}): Roster {
  return { sequence, room, participants: new Map(participants.map((participant) => [participant.identity, participant])) };
}

/** Returns the roster after `event`, or undefined if `event` cannot follow `roster`. */
export function applyEvent(roster: Roster, event: RoomEvent): Roster | undefined {
  const previous = roster.participants.get(event.identity);
  if (event.sequence !== roster.sequence + 1) return undefined;
  if (event.type === "attributes") return applyAttributeChange(roster, event.attributes, event.sequence);
  if (event.type === "recording")
    return { ...roster, sequence: event.sequence, room: { ...roster.room, recording: event.recording } };
  if (event.type === "groups") {
    const groups = applyGroupChanges(roster.room.groups, event.group_changes ?? []);
    return { ...roster, sequence: event.sequence, room: { ...roster.room, groups } };
  }
  if (!Object.hasOwn(ROSTER_EVENT_TYPES, event.type)) return { ...roster, sequence: event.sequence };
  if ((event.type === "joined") !== (previous === undefined)) return undefined;
  const participants = new Map(roster.participants);
  if (event.type === "joined" || event.type === "replaced") participants.set(event.identity, event.participant);
  else if (event.type === "left") participants.delete(event.identity);
  else if (previous) participants.set(event.identity, updateParticipant(previous, event));

  const remainingTracks = event.type === "replaced" ? [] : (participants.get(event.identity)?.tracks ?? []);
  for (const { id } of previous?.tracks ?? []) {
    if (!remainingTracks.some((track) => track.id === id)) removeException(participants, id);
  }
  return { ...roster, sequence: event.sequence, participants };
}

function applyAttributeChange(roster: Roster, change: AttributeChange, sequence: number): Roster | undefined {
  const participants = new Map(roster.participants);
  for (const [identity, values] of Object.entries(change.participants ?? {})) {
    const previous = participants.get(identity);
    if (!previous) return undefined;
    participants.set(identity, setAttributes(previous, values, sequence));
  }
  const room = change.room ? { ...roster.room, attributes: mergeAttributes(roster.room.attributes, change.room) } : roster.room;
  return { sequence, participants, room };
}

export function listTracks(roster: Roster, identity: string): TrackInfo[] {
  return roster.participants.get(identity)?.tracks ?? [];
}

export function isSubscribed(subscriber: ParticipantInfo | undefined, trackId: string): boolean {
  return (subscriber?.auto_subscribe ?? false) !== (subscriber?.exceptions ?? []).includes(trackId);
}

/** Returns the number of tracks that `identity` subscribes to and that its group receives, muted ones included. */
export function countSubscriptions(roster: Roster, identity: string): number {
  const subscriber = roster.participants.get(identity);
  return [...roster.participants.values()]
    .filter((publisher) => publisher !== subscriber && canReceive(roster.room.groups, subscriber, publisher.identity))
    .flatMap((publisher) => publisher.tracks ?? [])
    .filter((track) => isSubscribed(subscriber, track.id)).length;
}

function updateParticipant(participant: ParticipantInfo, event: RoomEvent): ParticipantInfo {
  const { tracks = [], exceptions = [], auto_subscribe: autoSubscribe = false } = participant;
  switch (event.type) {
    case "presence":
      return { ...participant, presence: event.presence };
    case "published":
      return { ...participant, tracks: [...tracks, event.track] };
    case "unpublished":
      return { ...participant, tracks: tracks.filter((track) => track.id !== event.track_id) };
    case "muted":
    case "unmuted": {
      const muted = event.type === "muted";
      return { ...participant, tracks: tracks.map((track) => (track.id === event.track_id ? { ...track, muted } : track)) };
    }
    case "codec_fallback": {
      const fallBack = (track: TrackInfo): TrackInfo => ({ ...track, codec: undefined, can_fall_back: false });
      return { ...participant, tracks: tracks.map((track) => (track.id === event.track_id ? fallBack(track) : track)) };
    }
    case "moderator_muted":
      return {
        ...participant,
        tracks: tracks.map((track) => (event.kinds.includes(track.kind) ? { ...track, muted: true } : track)),
      };
    case "grants_changed":
      return {
        ...participant,
        tracks: tracks.filter((track) => event.grants.publish?.includes(track.kind)),
        auto_subscribe: event.auto_subscribe,
        exceptions: event.grants.subscribe ? exceptions : [],
      };
    case "subscribed":
    case "unsubscribed": {
      const otherIds = exceptions.filter((id) => id !== event.track_id);
      const isException = autoSubscribe !== (event.type === "subscribed");
      return { ...participant, exceptions: isException ? [...otherIds, event.track_id] : otherIds };
    }
    default:
      return participant;
  }
}

function removeException(participants: Map<string, ParticipantInfo>, trackId: string): void {
  for (const [identity, participant] of participants) {
    if (participant.exceptions?.includes(trackId)) {
      participants.set(identity, { ...participant, exceptions: participant.exceptions.filter((id) => id !== trackId) });
    }
  }
}
