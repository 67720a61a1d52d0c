/** The session's own tracks: which are published, which are muted, and thus which sources are sent. */

import type { Emit } from "./emitter.js";
import type { LayerDemand, OutgoingTrack } from "./encodings.js";
import { RsfuError } from "./error.js";
import { isFirefox } from "./firefox.js";
import { describeTrack, isSourcePending, type LocalTrack, setPublisher } from "./local-track.js";
import { findLaterMute, isStateChosen, recordMute, recordTrackState } from "./mute-order.js";
import type { Change, TrackInfo } from "./protocol.js";
import { getSavedMuteCount, isDeviceKind, loadMute, saveMute } from "./saved-mute.js";

export interface PublicationEvents {
  /** A local track was unpublished: by the application, a moderator or a node, or because its source ended. */
  localTrackUnpublished: [track: LocalTrack];
  /** A moderator has muted a local track, an unmute has lifted that, an unmute was rejected, or the previous device's mute applies. */
  localTrackUpdated: [track: LocalTrack];
  /** A failure that the session has handled by itself. */
  warning: [error: unknown];
}

export interface PublicationHost {
  emit: Emit<PublicationEvents>;
  submitChange: (change: Change) => Promise<void>;
  /** Sets the media to send, by track id. */
  setSources: (sources: ReadonlyMap<string, OutgoingTrack>) => void;
  findSender: (trackId: string) => RTCRtpSender | undefined;
}

/**
 * How long a new track ignores its first demand, except in Firefox. Chromium caps its initial probes at twice the bitrate of the active layers,
 * and takes such a probe's result for the link's capacity. It then needs 18 s to reach 720p. See journal/decisions/layer-omission.md.
 */
const FIRST_DEMAND_DELAY_MS = 2000;

/** The session that added each source last. An earlier session must not disable it. */
const sessionKeysBySource = new WeakMap<MediaStreamTrack, symbol>();

export class Publications {
  readonly #sessionKey = Symbol();
  readonly #host: PublicationHost;
  readonly #tracks = new Map<string, LocalTrack>();
  readonly #usedTrackIds = new Set<string>();
  readonly #pendingPublishes = new Set<LocalTrack>();
  /** The tracks that the node discards until an unmute is saved. They are not sent, even if their user has asked to unmute. */
  readonly #moderatedTracks = new WeakSet<LocalTrack>();
  /** The unmute that is a track's latest choice and has no outcome, with the state that its rejection restores. */
  readonly #pendingUnmutes = new Map<LocalTrack, { restored: { isEnabled: boolean } }>();
  /** The unpublish requests that the SDK made by itself. The application's own `unpublish` shares their outcome. */
  readonly #withdrawals = new WeakMap<LocalTrack, Promise<void>>();
  #layerDemands = new WeakMap<LocalTrack, { demand: LayerDemand; startTime: number }>();
  /** The result of `#describeSettings` at the last poll. */
  #routedSettings = "";

  constructor(host: PublicationHost) {
    this.#host = host;
  }

  /** Must precede the description of `track` in a join or a publish. */
  applyMissedMute(track: LocalTrack): void {
    const mutedTrack = findLaterMute(track);
    if (!track.source.enabled || !mutedTrack || !loadMute(track.kind)) return;
    // A choice yields only to the mute of a device that `track` replaces.
    const isReplacement = this.#usedTrackIds.has(mutedTrack.id) && !this.#tracks.has(mutedTrack.id);
    if (isStateChosen(track) && !isReplacement) return;
    track.source.enabled = false;
    // A listener's change must follow the join or publish.
    queueMicrotask(() => this.#host.emit("localTrackUpdated", track));
  }

  /** Adds a track without a request, because the join carries it. */
  addTrack(track: LocalTrack): void {
    this.#tracks.set(track.id, track);
    this.#usedTrackIds.add(track.id);
    sessionKeysBySource.set(track.source, this.#sessionKey);
    setPublisher(track, {
      handleSourceReplaced: () => {
        if (!this.#tracks.has(track.id)) return;
        sessionKeysBySource.set(track.source, this.#sessionKey);
        this.routeSources();
      },
      findSender: () => (this.#tracks.has(track.id) ? this.#host.findSender(track.id) : undefined),
    });
    this.#saveChoice(track);
    this.routeSources();
  }

  /**
   * Returns the tracks for the join that follows an expired session, as they are once every pending change has failed.
   * `routeSources` must follow.
   */
  prepareRejoin(): TrackInfo[] {
    this.#layerDemands = new WeakMap();
    const tracks = [...this.#tracks.values()].filter((track) => !this.#pendingPublishes.has(track));
    const staysMuted = (track: LocalTrack): boolean =>
      track.muted || this.#pendingUnmutes.get(track)?.restored.isEnabled === false;
    return tracks.map((track) => ({ ...describeTrack(track), muted: staysMuted(track) }));
  }

  async publishTrack(track: LocalTrack): Promise<void> {
    if (this.#usedTrackIds.has(track.id)) {
      const message = `track ${track.id} has been published before; create a new LocalTrack`;
      throw new RsfuError({ code: "track_exists", message });
    }
    this.applyMissedMute(track);
    this.addTrack(track);
    this.#pendingPublishes.add(track);
    try {
      await this.#host.submitChange({ action: "publish", track: describeTrack(track) });
    } catch (error) {
      if (this.#tracks.has(track.id)) this.#usedTrackIds.delete(track.id);
      this.removeTrack(track.id);
      throw error;
    } finally {
      this.#pendingPublishes.delete(track);
    }
  }

  unpublishTrack(track: LocalTrack): Promise<void> {
    this.removeTrack(track.id);
    return this.#withdrawals.get(track) ?? this.#host.submitChange({ action: "unpublish", track_id: track.id });
  }

  /** Unpublishes a track on the SDK's own initiative. */
  withdrawTrack(trackId: string): void {
    const track = this.#tracks.get(trackId);
    if (!track) return;
    const outcome = this.#host.submitChange({ action: "unpublish", track_id: trackId });
    outcome.catch((error: unknown) => this.#host.emit("warning", error));
    this.#withdrawals.set(track, outcome);
    this.removeTrack(trackId);
  }

  /** Must be called periodically, because neither `MediaStreamTrack.stop` nor a change of size fires an event. */
  pollSources(): void {
    for (const track of this.#tracks.values()) {
      if (track.source.readyState === "ended" && !isSourcePending(track)) this.withdrawTrack(track.id);
    }
    const settings = this.#describeSettings();
    if (settings === this.#routedSettings) return;
    this.#routedSettings = settings;
    this.routeSources();
  }

  #describeSettings(): string {
    const settings = [...this.#tracks.values()].map((track) => ({
      ...track.source.getSettings(),
      maxKbps: track.maxKbps,
      hasDemand: this.#getLayerDemand(track) !== undefined,
    }));
    return JSON.stringify(settings, ["width", "height", "maxKbps", "hasDemand"]);
  }

  setLayerDemand(trackId: string, { layerCount, omitted }: LayerDemand): void {
    const track = this.#tracks.get(trackId);
    if (!track) return;
    const startTime = this.#layerDemands.get(track)?.startTime ?? performance.now() + (isFirefox() ? 0 : FIRST_DEMAND_DELAY_MS);
    this.#layerDemands.set(track, { demand: { layerCount, omitted }, startTime });
    this.routeSources();
  }

  #getLayerDemand(track: LocalTrack): LayerDemand | undefined {
    const { demand, startTime = 0 } = this.#layerDemands.get(track) ?? {};
    return performance.now() >= startTime ? demand : undefined;
  }

  /** Removes a track without a request. */
  removeTrack(trackId: string): void {
    const track = this.#tracks.get(trackId);
    if (!track) return;
    this.#tracks.delete(trackId);
    this.routeSources();
    this.#host.emit("localTrackUnpublished", track);
  }

  /** Emits no event, so that an application that stops unpublished sources can still use them in its next session. */
  removeAllTracks(): void {
    this.#tracks.clear();
    this.routeSources();
  }

  /** Applies and saves the user's choice without a request for `track`. */
  setMutedLocally(track: LocalTrack, muted: boolean): void {
    if (muted) recordMute(track);
    this.#applyChoice(track, muted);
    if (muted && isDeviceKind(track.kind) && this.#usedTrackIds.has(track.id)) this.#muteReplacements(track);
  }

  /** In a change of device, the application's button refers to `previous` until both the publish and the unpublish are saved. */
  #muteReplacements(previous: LocalTrack): void {
    for (const track of this.#tracks.values()) {
      const isReplacement = (this.#pendingPublishes.has(track) && !isStateChosen(track)) || !this.#tracks.has(previous.id);
      if (track.kind !== previous.kind || !isReplacement || !track.source.enabled) continue;
      this.#applyChoice(track, true);
      this.#host
        .submitChange({ action: "mute", track_id: track.id })
        .catch((error: unknown) => this.#host.emit("warning", error));
      this.#host.emit("localTrackUpdated", track);
    }
  }

  #applyChoice(track: LocalTrack, muted: boolean): void {
    recordTrackState(track, true);
    this.#pendingUnmutes.delete(track);
    this.#setEnabled(track, !muted);
    this.#saveChoice(track);
  }

  /** Enables the source at once, and restores it if the request fails and no later choice has superseded it. */
  async unmuteTrack(track: LocalTrack): Promise<void> {
    const outcome = this.#host.submitChange({ action: "unmute", track_id: track.id });
    if (!this.#tracks.has(track.id)) return outcome;
    const unmute = { restored: this.#pendingUnmutes.get(track)?.restored ?? { isEnabled: track.source.enabled } };
    this.#pendingUnmutes.set(track, unmute);
    recordTrackState(track, true);
    this.#setEnabled(track, true);
    const muteCount = getSavedMuteCount(track.kind);
    const isLatestChoice = (): boolean => this.#pendingUnmutes.get(track) === unmute;
    try {
      await outcome;
      unmute.restored.isEnabled = true;
      const hasLaterMute = getSavedMuteCount(track.kind) > muteCount;
      if (isLatestChoice() && this.#pendingUnmutes.delete(track) && !hasLaterMute) this.#saveChoice(track);
    } catch (error) {
      if (isLatestChoice()) this.#revertUnmute(track);
      throw error;
    }
  }

  #revertUnmute(track: LocalTrack): void {
    const wasEnabled = this.#pendingUnmutes.get(track)?.restored.isEnabled;
    this.#pendingUnmutes.delete(track);
    if (wasEnabled || sessionKeysBySource.get(track.source) !== this.#sessionKey) return;
    this.#applyChoice(track, true);
    this.#host.emit("localTrackUpdated", track);
  }

  /** A moderator's mute disables the source and is saved like the user's own, so that it also holds in the next room. */
  applyModeratorMute(trackId: string, muted: boolean): void {
    const track = this.#tracks.get(trackId);
    if (!track) return;
    const pendingUnmute = this.#pendingUnmutes.get(track);
    if (muted) {
      this.#moderatedTracks.add(track);
      if (pendingUnmute) pendingUnmute.restored.isEnabled = false;
      recordMute(track);
      this.#setEnabled(track, false);
      this.#saveChoice(track);
    } else if (this.#moderatedTracks.delete(track)) {
      // The node accepts an unmute that was pending at the mute if the user had seen the moderation, as for a new track.
      this.#setEnabled(track, track.source.enabled || pendingUnmute !== undefined);
    } else {
      return;
    }
    this.#host.emit("localTrackUpdated", track);
  }

  #setEnabled(track: LocalTrack, enabled: boolean): void {
    track.source.enabled = enabled;
    this.routeSources();
  }

  /** A kind counts as muted while any of its tracks is, because a new page cannot tell which track is which. */
  #saveChoice(track: LocalTrack): void {
    const isMuted = [track, ...this.#tracks.values()].some(({ kind, source }) => kind === track.kind && !source.enabled);
    saveMute(track.kind, isMuted);
  }

  routeSources(): void {
    const unmutedTracks = [...this.#tracks.values()].filter((track) => !track.muted && !this.#moderatedTracks.has(track));
    const describeSource = (track: LocalTrack): OutgoingTrack => {
      const { source, kind, maxKbps } = track;
      return { source, kind, maxKbps, layerDemand: this.#getLayerDemand(track) };
    };
    this.#host.setSources(new Map(unmutedTracks.map((track) => [track.id, describeSource(track)])));
  }
}
