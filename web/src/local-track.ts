import { chooseCodec, type CodecChoice, type VideoCodec } from "./codecs.js";
import { recordTrackState } from "./mute-order.js";
import type { TrackInfo, TrackKind } from "./protocol.js";
import { generateRandomId } from "./random.js";
import { loadMute, saveMute } from "./saved-mute.js";

const TRACK_ID_BYTES = 10;
/** The lowest bitrate of Opus. */
const MIN_KBPS = 6;
const MAX_KBPS = 1_000_000;

/** What a track needs from the session that has published it last. */
export interface Publisher {
  handleSourceReplaced: () => void;
  findSender: () => RTCRtpSender | undefined;
}

const publishers = new WeakMap<LocalTrack, Publisher>();
const codecChoices = new WeakMap<LocalTrack, CodecChoice>();
/** The number of each track's `replaceSource` calls that wait for their source. */
const pendingSourceCounts = new WeakMap<LocalTrack, number>();

export interface LocalTrackOptions {
  /** Defaults to the kind of the source. Use `screen` and `screen_audio` for the tracks of `getDisplayMedia`. */
  kind?: TrackKind;
  /**
   * A choice that the user has just made. By default, the track starts muted if its source is not `enabled`, or if
   * the user or a moderator last muted this kind of device in this tab, even before a reload or a crash.
   */
  muted?: boolean;
  /** The initial value of `LocalTrack.maxKbps`. */
  maxKbps?: number;
  /**
   * Defaults to `h264` for the camera of a phone or tablet, and otherwise to `vp8`. The track uses VP8 instead of H.264 if
   * this browser lacks it, and from the time at which a subscriber does.
   */
  preferredCodec?: VideoCodec;
}

/** A microphone, a camera, or the video or audio of a screen share. It can be published once, and stays valid across reconnects. */
export class LocalTrack {
  /** The id under which other participants see the track. */
  readonly id = generateRandomId(TRACK_ID_BYTES);
  readonly kind: TrackKind;
  #source: MediaStreamTrack;
  /** The number of `replaceSource` calls, and the index of the one whose source is used. */
  #replacementCount = 0;
  #sourceIndex = 0;
  #maxKbps?: number;

  constructor(
    source: MediaStreamTrack,
    { kind = source.kind as TrackKind, muted, maxKbps, preferredCodec }: LocalTrackOptions = {},
  ) {
    const allowedKinds = source.kind === "audio" ? ["audio", "screen_audio"] : ["video", "screen"];
    if (!allowedKinds.includes(kind)) {
      throw new TypeError(`kind is "${kind}" for a source of kind "${source.kind}", expected ${allowedKinds.join(" or ")}`);
    }
    this.maxKbps = maxKbps;
    this.kind = kind;
    codecChoices.set(this, chooseCodec(kind, preferredCodec));
    this.#source = prepareSource(source, kind);
    source.enabled = !(muted ?? (!source.enabled || loadMute(kind)));
    recordTrackState(this, typeof muted === "boolean");
    // An unmute is saved at the publish, which knows the session's other tracks.
    if (muted) saveMute(kind, true);
  }

  /** The application owns the source and stops it. One that is not `enabled` is published muted. */
  get source(): MediaStreamTrack {
    return this.#source;
  }

  /**
   * Sends `source` instead of the current one, which it does not stop. The track keeps its id and its subscribers, and
   * `source.enabled` is set to the track's mute. It needs no node, so it works in every state. While a promise of
   * a source is pending, the current one may end, as a phone requires before it opens its other camera. Of calls
   * that overlap, the last one's source stays.
   */
  async replaceSource(source: MediaStreamTrack | PromiseLike<MediaStreamTrack>): Promise<void> {
    const sourceIndex = ++this.#replacementCount;
    addPendingSources(this, 1);
    let next: MediaStreamTrack;
    try {
      next = await source;
    } finally {
      addPendingSources(this, -1);
    }
    assertLiveSource(next, this.#source.kind);
    if (sourceIndex < this.#sourceIndex) return;
    next.enabled = this.#source.enabled;
    this.#source = prepareSource(next, this.kind);
    this.#sourceIndex = sourceIndex;
    publishers.get(this)?.handleSourceReplaced();
  }

  /** Returns the statistics of the current sender, with one `outbound-rtp` for each layer, if there is one. Each link has its own. */
  async getStats(): Promise<RTCStatsReport | undefined> {
    return publishers.get(this)?.findSender()?.getStats();
  }

  /** The bitrate of all layers together, or undefined for a default that suits the source. A change applies within 0.5 s. */
  get maxKbps(): number | undefined {
    return this.#maxKbps;
  }

  set maxKbps(maxKbps: number | undefined) {
    if (maxKbps !== undefined && !(typeof maxKbps === "number" && maxKbps >= MIN_KBPS && maxKbps <= MAX_KBPS)) {
      throw new TypeError(`maxKbps is ${maxKbps}, expected undefined or a number from ${MIN_KBPS} to ${MAX_KBPS}`);
    }
    this.#maxKbps = maxKbps;
  }

  /** True if the user or a moderator has muted the track, and the user has not asked to unmute it since. */
  get muted(): boolean {
    return !this.source.enabled;
  }
}

function assertLiveSource(source: Partial<MediaStreamTrack> | undefined, expectedKind: string): void {
  const { kind, readyState } = source ?? {};
  if (kind !== expectedKind || readyState !== "live") {
    throw new TypeError(
      `source has the kind "${kind}" and the readyState "${readyState}", expected a live ${expectedKind} track`,
    );
  }
}

function prepareSource(source: MediaStreamTrack, kind: TrackKind): MediaStreamTrack {
  // The encoder then lowers the frame rate instead of the resolution or the quality of text.
  if (kind === "screen") source.contentHint ||= "detail";
  return source;
}

function addPendingSources(track: LocalTrack, count: number): void {
  pendingSourceCounts.set(track, (pendingSourceCounts.get(track) ?? 0) + count);
}

export function isSourcePending(track: LocalTrack): boolean {
  return (pendingSourceCounts.get(track) ?? 0) > 0;
}

export function setPublisher(track: LocalTrack, publisher: Publisher): void {
  publishers.set(track, publisher);
}

/** Checks an argument from JavaScript, before it changes any state. */
export function assertLocalTrack(track: unknown): void {
  if (!(track instanceof LocalTrack)) throw new TypeError(`track is ${String(track)}, expected a LocalTrack`);
}

export function describeTrack(track: LocalTrack): TrackInfo {
  const { id, kind, muted } = track;
  return { id, kind, muted, ...codecChoices.get(track) };
}
