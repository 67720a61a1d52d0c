/** Detects a mute of the same kind of device between the creation of a track and its publish, as in a change of device. */

import type { TrackKind } from "./protocol.js";
import { loadMute } from "./saved-mute.js";

interface Track {
  readonly kind: TrackKind;
}

/** One `setMuted(track, true)`. It is compared by identity. */
interface Mute {
  readonly sessionKey: symbol;
}

const lastMutes = new Map<TrackKind, Mute>();
/** The last mute before each track's state was set, and whether the user has chosen that state. */
const trackStates = new WeakMap<Track, { precedingMute?: Mute; isChoice: boolean }>();

export function recordMute(kind: TrackKind, sessionKey: symbol): void {
  lastMutes.set(kind, { sessionKey });
}

export function recordTrackState(track: Track, isChoice: boolean): void {
  trackStates.set(track, { precedingMute: lastMutes.get(track.kind), isChoice });
}

/** A later mute overrides a track's default in every session, and a choice only in the session of that mute. */
export function hasMissedMute(track: Track, sessionKey: symbol): boolean {
  const [mute, state] = [lastMutes.get(track.kind), trackStates.get(track)];
  return mute !== state?.precedingMute && (!state?.isChoice || mute?.sessionKey === sessionKey) && loadMute(track.kind);
}
