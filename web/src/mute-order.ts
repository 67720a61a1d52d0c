/** Detects a mute of the same kind of device between the creation of a track and its publish, as in a change of device. */

import type { TrackKind } from "./protocol.js";

interface Track {
  readonly id: string;
  readonly kind: TrackKind;
}

/** One `setMuted(track, true)`. It is compared by identity. */
interface Mute {
  readonly track: Track;
}

const lastMutes = new Map<TrackKind, Mute>();
/** The last mute before each track's state was set, and whether the user has chosen that state. */
const trackStates = new WeakMap<Track, { precedingMute?: Mute; isChoice: boolean }>();

export function recordMute({ id, kind }: Track): void {
  lastMutes.set(kind, { track: { id, kind } });
}

export function recordTrackState(track: Track, isChoice: boolean): void {
  trackStates.set(track, { precedingMute: lastMutes.get(track.kind), isChoice });
}

/** Returns the track of the last mute of its kind, if that followed the state of `track`. */
export function findLaterMute(track: Track): Track | undefined {
  const mute = lastMutes.get(track.kind);
  return mute === trackStates.get(track)?.precedingMute ? undefined : mute?.track;
}

export function isStateChosen(track: Track): boolean {
  return trackStates.get(track)?.isChoice ?? false;
}
