import { PendingCalls } from "./calls.js";
import { Driver } from "./driver.js";
import { Emitter } from "./emitter.js";
import { RsfuError } from "./error.js";
import { describeTrack, type LocalTrack, setModeratorMute } from "./local-track.js";
import { type JoinOptions, resolveJoinOptions } from "./options.js";
import type { Change, RoomEvent, Welcome } from "./protocol.js";
import { generateRandomId } from "./random.js";
import type { RemoteParticipant, RemoteTrack } from "./remote-track.js";
import { type RoomEvents, RoomView } from "./room-view.js";
import type { ConnectionState, SessionEffect } from "./state/io.js";
import type { Roster } from "./state/roster.js";

const SECRET_BYTES = 20;

/** Where a session is attached. Only `room`, `identity` and `sessionId` are constant. */
export interface Attachment {
  room: string;
  identity: string;
  sessionId: string;
  /** The name of the node that owns the room. */
  owner: string;
  epoch: number;
  transportId: number;
}

export interface SessionEvents extends RoomEvents {
  stateChanged: [state: ConnectionState];
  /** A node has accepted the join or a resume. */
  attached: [attachment: Attachment];
  /** Every committed change of the room, in order and exactly once. */
  roomEvent: [event: RoomEvent];
  /** A local track was unpublished: by the application, a moderator or a node, or because its source ended. */
  localTrackUnpublished: [track: LocalTrack];
  /** A moderator has muted a local track, or an unmute has lifted that. */
  localTrackUpdated: [track: LocalTrack];
  /** A failure that the session has handled by itself. */
  warning: [error: unknown];
  /** The last event. The session never rejoins by itself. */
  ended: [reason: RsfuError];
}

/**
 * One participant's stay in a room, across every reconnect and change of server. Add listeners, then `join`.
 *
 * A method that changes the room resolves once the change is saved. While the session is reconnecting, the
 * change waits. It rejects with an `RsfuError`, and has then had no effect unless the code is `outcome_unknown`.
 */
export class Session extends Emitter<SessionEvents> {
  readonly #calls = new PendingCalls();
  readonly #room = new RoomView(this.emit, (trackId) => this.#driver?.media.findReceiver(trackId));
  readonly #localTracks = new Map<string, LocalTrack>();
  readonly #usedTrackIds = new Set<string>();
  #state: ConnectionState = "connecting";
  #attachment?: Attachment;
  #driver?: Driver;
  #endReason?: RsfuError;

  get state(): ConnectionState {
    return this.#state;
  }

  /** Undefined until the join has been accepted. */
  get attachment(): Attachment | undefined {
    return this.#attachment;
  }

  /** The other participants, by identity. */
  get participants(): ReadonlyMap<string, RemoteParticipant> {
    return this.#room.participants;
  }

  /** Resolves when the join is saved. Media follows, and the state becomes `connected`. */
  async join(options: JoinOptions): Promise<void> {
    if (this.#driver) throw new Error("join was already called on this Session; create a new Session");
    const { urls, token, tracks, autoSubscribe, standby, iceTransportPolicy, timeoutMs } = resolveJoinOptions(options);
    const join = { token, auto_subscribe: autoSubscribe, tracks: tracks.map(describeTrack) };
    const driver = (this.#driver = new Driver(
      { urls, join, secret: generateRandomId(SECRET_BYTES), keepStandby: standby, getRandom: Math.random },
      {
        handleEffect: (effect) => this.#handleEffect(effect),
        handleReceiversChanged: () => this.#room.routeReceivers(),
        handleError: (error) => this.emit("warning", error),
      },
      iceTransportPolicy,
    ));
    for (const track of tracks) this.#addLocalTrack(track);
    const error = { code: "join_timeout", message: `no node of ${urls.join(", ")} accepted the join within ${timeoutMs} ms` };
    const timer = setTimeout(() => driver.queueInput({ type: "abort", error }), timeoutMs);
    await new Promise((resolve, reject) => {
      this.on("attached", resolve);
      this.on("ended", reject);
    }).finally(() => clearTimeout(timer));
  }

  async publish(track: LocalTrack): Promise<void> {
    if (this.#usedTrackIds.has(track.id)) {
      throw new RsfuError({
        code: "track_exists",
        message: `track ${track.id} has been published before; create a new LocalTrack`,
      });
    }
    this.#addLocalTrack(track);
    try {
      await this.#submitChange({ action: "publish", track: describeTrack(track) });
    } catch (error) {
      this.#removeLocalTrack(track.id);
      throw error;
    }
  }

  /** Stops sending at once. It does not stop the track's source. */
  unpublish(track: LocalTrack): Promise<void> {
    this.#removeLocalTrack(track.id);
    return this.#submitChange({ action: "unpublish", track_id: track.id });
  }

  /** Nothing that is captured after a mute leaves the device, whether or not the session is connected. */
  setMuted(track: LocalTrack, muted: boolean): Promise<void> {
    track.source.enabled = !muted;
    this.#routeSources();
    return this.#submitChange({ action: muted ? "mute" : "unmute", track_id: track.id });
  }

  setSubscribed(track: RemoteTrack, subscribed: boolean): Promise<void> {
    return this.#submitChange({ action: subscribed ? "subscribe" : "unsubscribe", track_id: track.id });
  }

  /** Ends the session after the pending changes, and resolves when it has ended for any reason. */
  async leave(): Promise<void> {
    this.#localTracks.clear();
    this.#routeSources();
    await this.#submitChange({ action: "leave" }).catch((error: unknown) => {
      if (!this.#endReason) throw error;
    });
    this.#driver?.queueInput({ type: "abort", error: { code: "session_left" } });
  }

  /** Disconnects without leaving. Others see `reconnecting` until the session expires or is replaced. */
  close(): void {
    this.#driver?.queueInput({ type: "abort", error: { code: "closed" } });
  }

  async #submitChange(change: Change): Promise<void> {
    if (!this.#driver) throw new Error(`${change.action} was called before join`);
    if (this.#endReason) throw this.#endReason;
    this.#driver.queueInput({ type: "submit", change });
    return this.#calls.addCall();
  }

  #handleEffect(effect: SessionEffect): void {
    switch (effect.type) {
      case "attached":
        return this.#handleAttached(effect.welcome, effect.epoch, effect.roster);
      case "applied":
        this.#room.applyEvent(effect.event, effect.roster);
        return this.emit("roomEvent", effect.event);
      case "completed":
        return this.#calls.completeCall(effect.outcome);
      case "paused":
        return this.#room.setPausedTracks(effect.trackIds);
      case "trackRejected":
        this.emit("warning", new Error(`track ${effect.trackId} was rejected: ${effect.reason}`));
        return this.#withdrawLocalTrack(effect.trackId);
      case "trackRevoked":
        return this.#removeLocalTrack(effect.trackId);
      case "moderatorMuteChanged":
        return this.#handleModeratorMute(effect.trackId, effect.muted);
      case "stateChanged":
        return this.#setState(effect.state);
      case "ended":
        this.#endReason = new RsfuError(effect.error);
        this.#calls.failAllCalls(this.#endReason);
        this.#setState("ended");
        return this.emit("ended", this.#endReason);
    }
  }

  #handleAttached(
    { room, identity, session_id: sessionId, node, transport_id: transportId }: Welcome,
    epoch: number,
    roster: Roster,
  ): void {
    this.#room.setPausedTracks([]);
    this.#attachment = { room, identity, sessionId, owner: node.name, epoch, transportId };
    this.emit("attached", this.#attachment);
    this.#room.loadRoster(roster, identity);
  }

  #handleModeratorMute(trackId: string, muted: boolean): void {
    const track = this.#localTracks.get(trackId);
    if (!track || !setModeratorMute(track, muted)) return;
    this.#routeSources();
    this.emit("localTrackUpdated", track);
  }

  #setState(state: ConnectionState): void {
    this.#state = state;
    this.emit("stateChanged", state);
  }

  #addLocalTrack(track: LocalTrack): void {
    track.source.addEventListener("ended", () => this.#withdrawLocalTrack(track.id));
    this.#localTracks.set(track.id, track);
    this.#usedTrackIds.add(track.id);
    this.#routeSources();
  }

  #removeLocalTrack(trackId: string): void {
    const track = this.#localTracks.get(trackId);
    if (!track) return;
    this.#localTracks.delete(trackId);
    this.#routeSources();
    this.emit("localTrackUnpublished", track);
  }

  /** Unpublishes a track on the SDK's own initiative. */
  #withdrawLocalTrack(trackId: string): void {
    const track = this.#localTracks.get(trackId);
    if (track) this.unpublish(track).catch((error: unknown) => this.emit("warning", error));
  }

  #routeSources(): void {
    const unmutedTracks = [...this.#localTracks.values()].filter((track) => !track.muted);
    this.#driver?.media.setSources(new Map(unmutedTracks.map((track) => [track.id, track.source])));
  }
}
