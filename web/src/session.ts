import {
  type Attributes,
  type AttributeUpdate,
  type AttributeUpdates,
  buildAttributeChange,
  type ParticipantProfile,
} from "./attributes.js";
import { PendingCalls } from "./calls.js";
import { listDecodableCodecs } from "./codecs.js";
import { Driver } from "./driver.js";
import { Emitter } from "./emitter.js";
import { RsfuError } from "./error.js";
import { assertLocalTrack, describeTrack, type LocalTrack } from "./local-track.js";
import { type HistoryOptions, type Message, type MessageEvents, Messages, type SendOptions } from "./messages.js";
import { fetchToken, type JoinOptions, type ResolvedJoinOptions, resolveJoinOptions } from "./options.js";
import type { Change, ErrorInfo, Grants, Join, RoomEvent, Welcome } from "./protocol.js";
import { type PublicationEvents, Publications } from "./publications.js";
import { type ConnectionQuality, type QualityEvents, QualityView } from "./quality.js";
import { generateRandomId } from "./random.js";
import { assertGroup } from "./text.js";
import { type RemoteParticipant, type RemoteTrack, RemoteTrackHandle } from "./remote-track.js";
import { type RoomEvents, RoomView } from "./room-view.js";
import { saveMute } from "./saved-mute.js";
import { followsNominations } from "./standby-pair.js";
import type { ConnectionState, SessionEffect } from "./state/io.js";
import type { Roster } from "./state/roster.js";
import { readIssueTime } from "./token.js";

const SECRET_BYTES = 20;
/** How long `leave` waits for its outcome. It exceeds the duration of a failover. */
const LEAVE_TIMEOUT_MS = 3000;
/** The reasons for which a session ends only because its client was absent. */
const REJOIN_CODES = ["session_expired", "session_lagging", "session_not_found"];

/** Where a session is attached. `room` and `identity` are constant, and `sessionId` changes only at a rejoin. */
export interface Attachment {
  room: string;
  identity: string;
  sessionId: string;
  /** The name of the node that owns the room. */
  owner: string;
  epoch: number;
  transportId: number;
}

export interface SessionEvents extends RoomEvents, PublicationEvents, MessageEvents, QualityEvents {
  stateChanged: [state: ConnectionState];
  /** A node has accepted the join or a resume. */
  attached: [attachment: Attachment];
  /** Every committed change of the room, in order and exactly once. */
  roomEvent: [event: RoomEvent];
  /** A moderator has replaced this session's grants. */
  grantsChanged: [grants: Grants];
  speakersChanged: [identities: readonly string[]];
  /** The session had expired, and has joined again with a token of `getToken`. It has missed the events in between. */
  rejoined: [];
  /** The last event. */
  ended: [reason: RsfuError];
}

/**
 * One participant's stay in a room, across every reconnect and change of server. Add listeners, then `join`.
 *
 * A method that changes the room resolves once the change is saved. While the session is reconnecting, the
 * change waits. It rejects with an `RsfuError`, and has then had no effect unless the code is `outcome_unknown`.
 * Whatever stops media takes effect on this device at once, in every state, and a mute stays even if it is rejected.
 */
export class Session extends Emitter<SessionEvents> {
  readonly #calls = new PendingCalls();
  readonly #room = new RoomView(
    this.emit,
    (trackId, isMuted) => this.#driver?.media.listReceivers(trackId, isMuted) ?? [],
    (preferences) => this.#driver?.queueInput({ type: "setPreferences", preferences }),
  );
  readonly #publications = new Publications({
    emit: this.emit,
    submitChange: (change) => this.#submitChange(change),
    setSources: (sources) => this.#driver?.media.setSources(sources),
    findSender: (trackId) => this.#driver?.media.findSender(trackId),
  });
  readonly #messages = new Messages(
    this.emit,
    (input) => this.#getActiveDriver("send").queueInput(input),
    () => this.#room.messageGroup,
  );
  readonly #quality = new QualityView(this.emit);
  /** Aborted, with an `RsfuError`, when `leave` is called or the session ends. */
  readonly #lifetime = new AbortController();
  readonly #ended = new Promise((resolve) => this.on("ended", resolve));
  #state: ConnectionState = "connecting";
  #attachment?: Attachment;
  #grants: Grants = {};
  #speakers: readonly string[] = [];
  #driver?: Driver;
  #options?: ResolvedJoinOptions;
  /** The join of `#driver`. */
  #join?: Join;

  get state(): ConnectionState {
    return this.#state;
  }

  /** Undefined until the join has been accepted, and during a rejoin. */
  get attachment(): Attachment | undefined {
    return this.#attachment;
  }

  /** What the session may do: its token's grants, unless a moderator has replaced them. It is empty until the join is accepted. */
  get grants(): Readonly<Grants> {
    return this.#grants;
  }

  /** The sorted identities of those who speak, which may include this session's. */
  get speakers(): readonly string[] {
    return this.#speakers;
  }

  /** The other participants, by identity. */
  get participants(): ReadonlyMap<string, RemoteParticipant> {
    return this.#room.participants;
  }

  /** This session's own name and attributes. They are empty until the join is accepted. */
  get profile(): ParticipantProfile {
    return this.#room.profile;
  }

  get roomAttributes(): Attributes {
    return this.#room.attributes;
  }

  /** Whether the room has a recorder, connected or not. */
  get isRecording(): boolean {
    return this.#room.isRecording;
  }

  /** This session's breakout group. It is `main` by default, and `*` while the session addresses every group. */
  get group(): string {
    return this.#room.group;
  }

  /** Returns the quality of a participant's connection to the room's node. `identity` may be this session's. */
  getQuality(identity: string): ConnectionQuality {
    return this.#quality.getQuality(identity);
  }

  /** Resolves when the join is saved. Media follows, and the state becomes `connected`. `leave` and `close` cancel it. */
  async join(options: JoinOptions): Promise<void> {
    if (this.#driver) throw new Error("join was already called on this Session; create a new Session");
    const resolved = (this.#options = resolveJoinOptions(options));
    const { urls, token, tracks, autoSubscribe, timeoutMs } = resolved;
    if (!("RTCPeerConnection" in globalThis)) this.#endSession({ code: "browser_error", message: "WebRTC is unavailable" });
    const { signal } = this.#lifetime;
    signal.throwIfAborted();
    for (const track of tracks) this.#publications.applyMissedMute(track);
    this.#startDriver(resolved, { auto_subscribe: autoSubscribe, tracks: tracks.map(describeTrack) }, token);
    // Safari can leave elements paused after the page was in the background.
    document.addEventListener("visibilitychange", () => this.#room.resumePlayback(), { signal });
    for (const track of tracks) this.#publications.addTrack(track);
    const error = { code: "join_timeout", message: `no node of ${urls.join(", ")} accepted the join within ${timeoutMs} ms` };
    const timer = setTimeout(() => this.#endSession(error), timeoutMs);
    await new Promise((resolve, reject) => {
      this.on("attached", resolve);
      signal.onabort = () => reject(signal.reason as RsfuError);
    }).finally(() => clearTimeout(timer));
  }

  async publish(track: LocalTrack): Promise<void> {
    assertLocalTrack(track);
    this.#getActiveDriver("publish");
    return this.#publications.publishTrack(track);
  }

  /** Stops sending at once. It does not stop the track's source. */
  async unpublish(track: LocalTrack): Promise<void> {
    assertLocalTrack(track);
    return this.#publications.unpublishTrack(track);
  }

  /**
   * Nothing that is captured after a mute leaves the device, whether or not the session is connected. The mute of a
   * microphone or camera also applies to the next `LocalTrack` of that kind in this tab. It may precede `join`.
   */
  async setMuted(track: LocalTrack, muted: boolean): Promise<void> {
    assertLocalTrack(track);
    if (!this.#driver && this.#state !== "ended") {
      this.#publications.setMutedLocally(track, muted);
    } else if (muted) {
      this.#publications.setMutedLocally(track, true);
      await this.#submitChange({ action: "mute", track_id: track.id });
    } else {
      await this.#publications.unmuteTrack(track);
    }
  }

  /** An unsubscription stops the playback at once. */
  async setSubscribed(track: RemoteTrack, subscribed: boolean): Promise<void> {
    if (!(track instanceof RemoteTrackHandle)) throw new TypeError("track has the wrong class, expected a RemoteTrack");
    const outcome = this.#submitChange({ action: subscribed ? "subscribe" : "unsubscribe", track_id: track.id });
    return subscribed ? outcome : this.#room.suspendTrackUntil(track.id, outcome);
  }

  /**
   * Sends a durable message, and resolves with its sequence once it is saved. Everyone in its audience who is then in the
   * room gets one `message` event for it, this session too. Those who join later find it with `readHistory`.
   */
  async send(topic: string, data: string, options: SendOptions = {}): Promise<number> {
    const driver = this.#getActiveDriver("send");
    driver.queueInput({ type: "submit", change: { action: "send", message: this.#messages.buildContent(topic, data, options) } });
    return this.#calls.addCall();
  }

  /**
   * Sends a message that is not stored, acknowledged or repeated, such as the position of a cursor. It is lost while the
   * sender or a receiver is reconnecting or congested. It returns false if it drops the message for exceeding the rate.
   */
  sendLossy(topic: string, data: string, options: SendOptions = {}): boolean {
    return this.#messages.sendLossy(topic, data, options);
  }

  /**
   * Yields the retained messages from before the join that this identity may read, oldest first. With the `message`
   * events, that is each message once. It continues across reconnects.
   */
  readHistory(options: HistoryOptions = {}): AsyncGenerator<Message, void> {
    return this.#messages.readHistory(options);
  }

  /** Is `changeAttributes` for this session's own participant. */
  async setAttributes(update: AttributeUpdate): Promise<number> {
    this.#getActiveDriver("set_attributes");
    return this.changeAttributes({ participants: { [this.#messages.getIdentity()]: update } });
  }

  /**
   * Sets attributes of the room and of participants in one event, and resolves with its sequence once it is saved. The
   * session's grants must list each key.
   */
  async changeAttributes(updates: AttributeUpdates): Promise<number> {
    const driver = this.#getActiveDriver("set_attributes");
    this.#messages.assertEnabled();
    driver.queueInput({ type: "submit", change: { action: "set_attributes", attributes: buildAttributeChange(updates) } });
    return this.#calls.addCall();
  }

  /** Moves this session's own participant to `group`, which its grants must list. Only the backend assigns others. */
  async enterGroup(group: string): Promise<void> {
    this.#getActiveDriver("enter_group");
    this.#messages.assertEnabled();
    assertGroup(group);
    return this.#submitChange({ action: "enter_group", group });
  }

  /**
   * Stops sending and playing at once, and ends the session after the pending changes. It resolves when the session
   * has ended for any reason, and after 3 s at the latest. The SDK then goes on trying to tell a node.
   */
  async leave(): Promise<void> {
    const error = { code: "session_left" };
    if (!this.#attachment) {
      this.#endSession(error);
    } else if (!this.#lifetime.signal.aborted) {
      const endSession = (): void => this.#endSession(error);
      const timer = setTimeout(endSession, LEAVE_TIMEOUT_MS);
      this.on("ended", () => clearTimeout(timer));
      this.#submitChange({ action: "leave" }).then(endSession, endSession);
      this.#stopMedia(new RsfuError(error));
    }
    await this.#ended;
  }

  /** Disconnects without leaving. Others see `reconnecting` until the session expires or is replaced. It cancels a pending join. */
  close(): void {
    this.#endSession({ code: "closed" });
  }

  /** Without `token`, the driver queues the changes until `getToken` has returned one. */
  #startDriver(options: ResolvedJoinOptions, join: Omit<Join, "token">, token?: string): void {
    const { urls, standby, hedgedAudio, movingTransport, iceTransportPolicy } = options;
    this.#join = { ...join, token: "" };
    const driver = new Driver(
      {
        urls,
        join: this.#join,
        secret: generateRandomId(SECRET_BYTES),
        keepStandby: standby,
        hedgesAudio: standby && hedgedAudio,
        movesTransport: movingTransport && followsNominations(),
        reportsSpeakers: true,
        reportsPacketTime: true,
        reportsQuality: true,
        codecs: listDecodableCodecs(),
        getRandom: Math.random,
      },
      {
        handleEffect: (effect) => this.#handleEffect(effect),
        pollSources: () => this.#publications.pollSources(),
        handleReceiversChanged: () => this.#room.routeReceivers(),
        handleError: (error) => this.emit("warning", error),
      },
      iceTransportPolicy,
    );
    this.#driver = driver;
    if (token !== undefined) return driver.start(token);
    // The callback runs in a microtask, so that it finds the session complete.
    Promise.resolve(options)
      .then(fetchToken)
      .then(
        (newToken) => {
          if (!this.#lifetime.signal.aborted) driver.start(newToken);
        },
        (error: unknown) => this.#endSession({ code: "token_unavailable", message: `getToken failed: ${String(error)}` }),
      );
  }

  /** Joins again, or else ends the session with `error`. */
  #handleEnded(error: ErrorInfo): void {
    const [options, previousJoin] = [this.#options, this.#join];
    const isExpiry = this.#attachment !== undefined && !this.#lifetime.signal.aborted && REJOIN_CODES.includes(error.code);
    if (!isExpiry || !options?.getToken || !previousJoin) return this.#endSession(error);
    const rejoin = { previous_iat: readIssueTime(previousJoin.token) };
    const choices = [...this.#room.tracks.values()].filter(({ subscribed }) => subscribed !== options.autoSubscribe);
    this.#attachment = undefined;
    this.#failPendingCalls(new RsfuError(error));
    this.#startDriver(options, { ...previousJoin, tracks: this.#publications.prepareRejoin(), rejoin });
    this.#publications.routeSources();
    // A track may have been unpublished meanwhile.
    for (const track of choices) this.setSubscribed(track, track.subscribed).catch(() => undefined);
    this.#room.prepareRejoin();
    this.#setSpeakers([]);
    this.#setState("reconnecting");
  }

  #failPendingCalls(reason: RsfuError): void {
    this.#calls.failAllCalls(reason);
    this.#messages.failAllReads(reason);
  }

  #setState(state: ConnectionState): void {
    if (this.#state === state || this.#state === "ended") return;
    this.#state = state;
    this.emit("stateChanged", state);
  }

  /** Throws unless the session accepts changes. */
  #getActiveDriver(action: Change["action"]): Driver {
    this.#lifetime.signal.throwIfAborted();
    if (!this.#driver) throw new Error(`${action} was called before join`);
    return this.#driver;
  }

  async #submitChange(change: Change): Promise<void> {
    this.#getActiveDriver(change.action).queueInput({ type: "submit", change });
    await this.#calls.addCall();
  }

  /** Stops all sending and playback, and rejects a pending join and every later change with `reason`. */
  #stopMedia(reason: RsfuError): void {
    this.#lifetime.abort(reason);
    this.#publications.removeAllTracks();
    this.#setSpeakers([]);
    this.#room.close();
  }

  #endSession(error: ErrorInfo): void {
    if (this.#state === "ended") return;
    this.#state = "ended";
    const reason = new RsfuError(error);
    // A driver that is leaving stops by itself. A pending join is withdrawn by a leave, because a node may have saved it.
    if (!this.#lifetime.signal.aborted) {
      this.#driver?.queueInput(this.#attachment ? { type: "abort", error } : { type: "submit", change: { action: "leave" } });
    }
    this.#stopMedia(reason);
    this.#failPendingCalls(reason);
    this.emit("stateChanged", "ended");
    this.emit("ended", reason);
    this.removeAllListeners();
  }

  #handleEffect(effect: SessionEffect): void {
    // A listener may have ended the session between two effects of one step.
    if (this.#state === "ended") return;
    this.#messages.recordEffect(effect);
    switch (effect.type) {
      case "attached":
        return this.#handleAttached(effect.welcome, effect.epoch, effect.roster);
      case "applied":
        if (effect.event.identity === this.#attachment?.identity) this.#applyModeration(effect.event);
        this.#room.applyEvent(effect.event, effect.roster);
        this.emit("roomEvent", effect.event);
        return this.#messages.deliverEffect(effect);
      case "messagesEnabled":
      case "lossyReceived":
      case "historyRead":
        return this.#messages.deliverEffect(effect);
      case "completed":
        return this.#calls.completeCall(effect.outcome);
      case "paused":
        return this.#room.setPausedTracks(effect.trackIds, effect.selection);
      case "qualityReceived":
        return this.#quality.setDegraded(effect.degraded);
      case "speakersChanged":
        return this.#setSpeakers(effect.identities);
      case "layerDemandChanged":
        return this.#publications.setLayerDemand(effect.trackId, effect);
      case "trackRejected":
        this.emit("warning", new Error(`track ${effect.trackId} was rejected: ${effect.reason}`));
        return this.#publications.withdrawTrack(effect.trackId);
      case "trackRevoked":
        return this.#publications.removeTrack(effect.trackId);
      case "moderatorMuteChanged":
        return this.#publications.applyModeratorMute(effect.trackId, effect.muted);
      case "stateChanged":
        return this.#setState(effect.state);
      case "ended":
        return this.#handleEnded(effect.error);
    }
  }

  #applyModeration(event: RoomEvent): void {
    // This covers the kinds without a track, such as those of a session that is leaving.
    if (event.type === "moderator_muted") event.kinds.forEach((kind) => saveMute(kind, true));
    if (event.type === "grants_changed") this.emit("grantsChanged", (this.#grants = event.grants));
  }

  #setSpeakers(identities: readonly string[]): void {
    const previousCount = this.#speakers.length;
    this.#speakers = this.#lifetime.signal.aborted ? [] : identities;
    if (previousCount + this.#speakers.length > 0) this.emit("speakersChanged", this.#speakers);
  }

  #handleAttached(
    { room, identity, session_id: sessionId, node, transport_id: transportId, grants }: Welcome,
    epoch: number,
    roster: Roster,
  ): void {
    const isJoin = !this.#attachment;
    // The events that a resume replays may precede its grants.
    if (isJoin) this.#grants = grants;
    this.#attachment = { room, identity, sessionId, owner: node.name, epoch, transportId };
    this.emit("attached", this.#attachment);
    this.#room.loadRoster(roster, identity);
    if (isJoin && this.#join?.rejoin) this.emit("rejoined");
  }
}
