import { recordTrackState } from "./mute-order.js";
import type { TrackInfo, TrackKind } from "./protocol.js";
import { generateRandomId } from "./random.js";
import { loadMute, saveMute } from "./saved-mute.js";

const TRACK_ID_BYTES = 10;
/** The lowest bitrate of Opus. */
const MIN_KBPS = 6;
const MAX_KBPS = 1_000_000;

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
}

/** A microphone, a camera, or the video or audio of a screen share. It can be published once, and stays valid across reconnects. */
export class LocalTrack {
  /** The id under which other participants see the track. */
  readonly id = generateRandomId(TRACK_ID_BYTES);
  readonly kind: TrackKind;
  /** The application owns the source and stops it. One that is not `enabled` is published muted. */
  readonly source: MediaStreamTrack;
  #maxKbps?: number;

  constructor(source: MediaStreamTrack, { kind = source.kind as TrackKind, muted, maxKbps }: LocalTrackOptions = {}) {
    const allowedKinds = source.kind === "audio" ? ["audio", "screen_audio"] : ["video", "screen"];
    if (!allowedKinds.includes(kind)) {
      throw new TypeError(`kind is "${kind}" for a source of kind "${source.kind}", expected ${allowedKinds.join(" or ")}`);
    }
    this.maxKbps = maxKbps;
    this.kind = kind;
    this.source = source;
    // The encoder then lowers the frame rate instead of the resolution or the quality of text.
    if (kind === "screen") source.contentHint ||= "detail";
    source.enabled = !(muted ?? (!source.enabled || loadMute(kind)));
    recordTrackState(this, typeof muted === "boolean");
    // An unmute is saved at the publish, which knows the session's other tracks.
    if (muted) saveMute(kind, true);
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

/** Checks an argument from JavaScript, before it changes any state. */
export function assertLocalTrack(track: unknown): void {
  if (!(track instanceof LocalTrack)) throw new TypeError(`track is ${String(track)}, expected a LocalTrack`);
}

export function describeTrack({ id, kind, muted }: LocalTrack): TrackInfo {
  return { id, kind, muted };
}
