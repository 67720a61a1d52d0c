import type { TrackInfo, TrackKind } from "./protocol.js";
import { generateRandomId } from "./random.js";

const TRACK_ID_BYTES = 10;

export interface LocalTrackOptions {
  /** Defaults to the kind of the source. Use `screen` for the result of `getDisplayMedia`. */
  kind?: TrackKind;
}

/** A microphone, camera or screen. It can be published once, and stays valid across reconnects. */
export class LocalTrack {
  /** The id under which other participants see the track. */
  readonly id = generateRandomId(TRACK_ID_BYTES);
  readonly kind: TrackKind;
  /** The application owns the source and stops it. One that is not `enabled` is published muted. */
  readonly source: MediaStreamTrack;

  constructor(source: MediaStreamTrack, { kind = source.kind as TrackKind }: LocalTrackOptions = {}) {
    const allowedKinds = source.kind === "audio" ? ["audio"] : ["video", "screen"];
    if (!allowedKinds.includes(kind)) {
      throw new TypeError(`kind is "${kind}" for a source of kind "${source.kind}", expected ${allowedKinds.join(" or ")}`);
    }
    this.kind = kind;
    this.source = source;
  }

  get muted(): boolean {
    return !this.source.enabled;
  }
}

export function describeTrack({ id, kind, muted }: LocalTrack): TrackInfo {
  return { id, kind, muted };
}
