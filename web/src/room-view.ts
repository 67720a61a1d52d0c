/** Keeps the application's participant and track objects in step with the roster. */

import { isDecodable } from "./codecs.js";
import { type Attributes, buildProfile, copyRecord, hasEqualValues, type ParticipantProfile } from "./attributes.js";
import type { Emit } from "./emitter.js";
import { buildPreferences } from "./preferences.js";
import {
  getMediaKind,
  MAIN_GROUP,
  type ParticipantInfo,
  type Preferences,
  type Presence,
  type RoomEvent,
  type Selection,
  type TrackInfo,
} from "./protocol.js";
import { type RemoteParticipant, type RemoteTrack, RemoteTrackHandle } from "./remote-track.js";
import { canReceive, getGroup } from "./state/groups.js";
import { isSubscribed, type Roster } from "./state/roster.js";

export interface RoomEvents {
  /** Also emitted for each participant that is in the room at the join. */
  participantJoined: [participant: RemoteParticipant];
  /** The presence, the name, an attribute, `group` or `receivable` has changed, or a new session has replaced the previous one. */
  participantUpdated: [participant: RemoteParticipant];
  /** Also emitted for each participant when this session ends, with the reason `local_session_ended`. */
  participantLeft: [participant: RemoteParticipant, reason: string];
  trackPublished: [track: RemoteTrack];
  /** `muted`, `subscribed`, `paused` or `mediaStreamTrack` has changed. */
  trackUpdated: [track: RemoteTrack];
  trackUnpublished: [track: RemoteTrack];
  /** This session's own name or attributes have changed. Also emitted at the join. */
  profileChanged: [profile: ParticipantProfile];
  /** Also emitted at the join if the room has any. */
  roomAttributesChanged: [attributes: Attributes];
  /** This session's own breakout group has changed. Also emitted at the join if it is not `main`. */
  groupChanged: [group: string];
  /** Also emitted at the join if the room is being recorded. */
  recordingChanged: [isRecording: boolean];
}

interface ParticipantHandle extends RemoteParticipant {
  sessionId: string;
  presence: Presence;
  group: string;
  receivable: boolean;
  readonly tracks: Map<string, RemoteTrackHandle>;
}

type ListReceivers = (trackId: string, isMuted: boolean) => RTCRtpReceiver[];

export class RoomView {
  readonly participants = new Map<string, ParticipantHandle>();
  readonly tracks = new Map<string, RemoteTrackHandle>();
  profile: ParticipantProfile = { name: "", attributes: copyRecord(), attributeSequences: copyRecord() };
  attributes: Attributes = copyRecord();
  isRecording = false;
  group: string = MAIN_GROUP;
  /** The group to name in a message without an audience, so that a concurrent assignment cannot give it to another one. */
  messageGroup?: string;
  readonly #emit: Emit<RoomEvents>;
  readonly #listReceivers: ListReceivers;
  readonly #setPreferences: (preferences: Preferences) => void;
  #preferencesJson = JSON.stringify(buildPreferences([]));
  #isPreferenceUpdateQueued = false;
  #localIdentity = "";
  /** May name a track before its event, which can arrive later on another link. */
  #pausedTrackIds: readonly string[] = [];
  #selection: Selection = {};
  /** Any listener may close the view, so this is checked after every event that precedes an addition. */
  #isClosed = false;

  constructor(emit: Emit<RoomEvents>, listReceivers: ListReceivers, setPreferences: (preferences: Preferences) => void) {
    this.#emit = emit;
    this.#listReceivers = listReceivers;
    this.#setPreferences = setPreferences;
  }

  loadRoster(roster: Roster, localIdentity: string): void {
    this.#localIdentity = localIdentity;
    // Only the roster of a rejoin can lack a participant.
    for (const participant of this.participants.values()) {
      if (!roster.participants.has(participant.identity)) this.#removeParticipant(participant, "absent_at_rejoin");
    }
    for (const info of roster.participants.values()) {
      if (info.identity !== localIdentity) this.#reconcileParticipant(info, roster);
    }
    this.#applyGroups(roster);
  }

  /** `roster` is the state after `event`. */
  applyEvent(event: RoomEvent, roster: Roster): void {
    const info = roster.participants.get(event.identity);
    const participant = this.participants.get(event.identity);
    if (event.type === "groups") {
      this.#applyGroups(roster);
    } else if (event.type === "attributes" || event.type === "recording") {
      this.#applyAttributeChange(event.type === "attributes" ? Object.keys(event.attributes.participants ?? {}) : [], roster);
    } else if (event.identity === this.#localIdentity) {
      // A subscription change updates another participant's track.
      if (info) this.loadRoster(roster, event.identity);
    } else if (info) {
      this.#reconcileParticipant(info, roster);
    } else if (participant && event.type === "left") {
      this.#removeParticipant(participant, event.reason);
    }
  }

  /** Discards what the nodes of an expired session have said or were told. */
  prepareRejoin(): void {
    this.#preferencesJson = "";
    this.#queuePreferenceUpdate();
    this.setPausedTracks([]);
  }

  /** Removes every participant and track, and ignores all later changes. */
  close(): void {
    this.#isClosed = true;
    for (const participant of this.participants.values()) this.#removeParticipant(participant, "local_session_ended");
  }

  /** Treats a track as unsubscribed until `outcome` settles, and returns that outcome. */
  async suspendTrackUntil(trackId: string, outcome: Promise<void>): Promise<void> {
    const track = this.tracks.get(trackId);
    if (!track) return outcome;
    this.#addPendingUnsubscribes(track, 1);
    return outcome.finally(() => this.#addPendingUnsubscribes(track, -1));
  }

  setPausedTracks(trackIds: readonly string[], selection: Selection = {}): void {
    this.#pausedTrackIds = trackIds;
    this.#selection = selection;
    for (const track of this.tracks.values()) {
      if (this.#updatePause(track)) this.#emit("trackUpdated", track);
    }
  }

  /** Must be called when a result of `listReceivers` may have changed, and periodically. */
  routeReceivers(): void {
    for (const track of this.tracks.values()) {
      if (this.#routeReceiver(track)) this.#emit("trackUpdated", track);
    }
  }

  /** Restarts the elements that the system has paused. */
  resumePlayback(): void {
    for (const track of this.tracks.values()) track.startPlayback();
  }

  /** Measures in a microtask, once the application has placed the elements of all new tracks. */
  readonly #queuePreferenceUpdate = (): void => {
    if (this.#isPreferenceUpdateQueued) return;
    this.#isPreferenceUpdateQueued = true;
    queueMicrotask(() => {
      this.#isPreferenceUpdateQueued = false;
      const preferences = buildPreferences(this.tracks.values());
      const json = JSON.stringify(preferences);
      if (json !== this.#preferencesJson && !this.#isClosed) this.#setPreferences(preferences);
      this.#preferencesJson = json;
    });
  };

  /** Reports whether `paused` has changed. */
  #updatePause(track: RemoteTrackHandle): boolean {
    const selectedIds = this.#selection[getMediaKind(track.kind)];
    const isPlayable = track.hasSubscription && track.participant.receivable && !track.muted;
    const wasPaused = track.paused;
    track.paused = this.#pausedTrackIds.includes(track.id) || (isPlayable && selectedIds?.includes(track.id) === false);
    return track.paused !== wasPaused;
  }

  #addPendingUnsubscribes(track: RemoteTrackHandle, count: number): void {
    const wasSubscribed = track.subscribed;
    track.pendingUnsubscribeCount += count;
    if (track.subscribed === wasSubscribed || this.tracks.get(track.id) !== track) return;
    this.#routeReceiver(track);
    this.#emit("trackUpdated", track);
  }

  /** A replica that lags may still send a track that the session has unsubscribed from, or that is in another group. */
  #routeReceiver(track: RemoteTrackHandle): boolean {
    return track.setReceivers(track.subscribed && track.participant.receivable ? this.#listReceivers(track.id, track.muted) : []);
  }

  /** Updates every object before the first listener runs, so that none sees a part of the change. */
  #applyAttributeChange(identities: readonly string[], roster: Roster): void {
    const changedParticipants = identities.flatMap((identity) => {
      const [participant, info] = [this.participants.get(identity), roster.participants.get(identity)];
      const profile = info && buildProfile(info);
      return participant && profile && !hasEqualProfile(participant, profile) ? [Object.assign(participant, profile)] : [];
    });
    this.#reconcileRoom(roster);
    for (const participant of changedParticipants) if (!this.#isClosed) this.#emit("participantUpdated", participant);
  }

  /** Like `#applyAttributeChange`, it updates every object and stops the other groups' media before the first listener runs. */
  #applyGroups(roster: Roster): void {
    const changedParticipants = [...this.participants.values()].filter((participant) => {
      const { group, receivable } = participant;
      Object.assign(participant, this.#describeGroup(participant.identity, roster));
      return participant.group !== group || participant.receivable !== receivable;
    });
    const changedTracks = changedParticipants
      .flatMap(({ tracks }) => [...tracks.values()])
      .filter((track) => [this.#updatePause(track), this.#routeReceiver(track)].includes(true));
    this.#reconcileRoom(roster);
    for (const participant of changedParticipants) if (!this.#isClosed) this.#emit("participantUpdated", participant);
    for (const track of changedTracks) if (!this.#isClosed) this.#emit("trackUpdated", track);
  }

  #describeGroup(identity: string, { participants, room }: Roster): Pick<RemoteParticipant, "group" | "receivable"> {
    const receivable = canReceive(room.groups, participants.get(this.#localIdentity), identity);
    return { group: getGroup(room.groups, identity), receivable };
  }

  #reconcileRoom({ participants, room }: Roster): void {
    const previousGroup = this.group;
    const [previousProfile, previousAttributes, wasRecording] = [this.profile, this.attributes, this.isRecording];
    const local = participants.get(this.#localIdentity);
    if (local) this.profile = buildProfile(local);
    this.attributes = copyRecord(room.attributes);
    this.isRecording = room.recording ?? false;
    this.group = getGroup(room.groups, this.#localIdentity);
    this.messageGroup = room.groups && !local?.kind ? this.group : undefined;
    if (!this.#isClosed && previousGroup !== this.group) this.#emit("groupChanged", this.group);
    if (!this.#isClosed && !hasEqualProfile(previousProfile, this.profile)) this.#emit("profileChanged", this.profile);
    if (!this.#isClosed && !hasEqualValues(previousAttributes, this.attributes))
      this.#emit("roomAttributesChanged", this.attributes);
    if (!this.#isClosed && wasRecording !== this.isRecording) this.#emit("recordingChanged", this.isRecording);
  }

  #reconcileParticipant(info: ParticipantInfo, roster: Roster): void {
    if (this.#isClosed) return;
    const { identity, session_id: sessionId, presence, tracks = [] } = info;
    const profile = buildProfile(info);
    let participant = this.participants.get(identity);
    if (!participant) {
      participant = { identity, ...profile, ...this.#describeGroup(identity, roster), sessionId, presence, tracks: new Map() };
      this.participants.set(identity, participant);
      this.#emit("participantJoined", participant);
    } else if (
      participant.sessionId !== sessionId ||
      participant.presence !== presence ||
      !hasEqualProfile(participant, profile)
    ) {
      this.#emit("participantUpdated", Object.assign(participant, profile, { sessionId, presence }));
    }
    this.#removeTracksExcept(participant, tracks);
    for (const track of tracks)
      this.#reconcileTrack(participant, track, isSubscribed(roster.participants.get(this.#localIdentity), track.id));
  }

  #reconcileTrack(participant: ParticipantHandle, info: TrackInfo, hasSubscription: boolean): void {
    const { id, kind, muted = false } = info;
    const existing = participant.tracks.get(id);
    if (this.#isClosed || (existing?.muted === muted && existing.hasSubscription === hasSubscription)) return;
    const track = Object.assign(existing ?? new RemoteTrackHandle(id, kind, participant, this.#queuePreferenceUpdate), {
      muted,
      hasSubscription,
    });
    if (!existing) track.decodable = isDecodable(info);
    // The default preference may not be that of this video.
    if (!existing && getMediaKind(kind) === "video") this.#queuePreferenceUpdate();
    this.#updatePause(track);
    participant.tracks.set(id, track);
    this.tracks.set(id, track);
    this.#routeReceiver(track);
    this.#emit(existing ? "trackUpdated" : "trackPublished", track);
  }

  #removeParticipant(participant: ParticipantHandle, reason: string): void {
    this.#removeTracksExcept(participant, []);
    if (this.participants.delete(participant.identity)) this.#emit("participantLeft", participant, reason);
  }

  #removeTracksExcept(participant: ParticipantHandle, keptTracks: readonly TrackInfo[]): void {
    for (const track of participant.tracks.values()) {
      if (keptTracks.some(({ id }) => id === track.id)) continue;
      participant.tracks.delete(track.id);
      this.tracks.delete(track.id);
      if (track.dispose()) this.#emit("trackUpdated", track);
      this.#emit("trackUnpublished", track);
    }
  }
}

function hasEqualProfile(first: ParticipantProfile, second: ParticipantProfile): boolean {
  return (
    first.name === second.name &&
    hasEqualValues(first.attributes, second.attributes) &&
    hasEqualValues(first.attributeSequences, second.attributeSequences)
  );
}
