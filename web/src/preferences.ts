/** Derives the preferences that a node needs from how the application shows each video. It is pure. */

import {
  getMediaKind,
  MAX_PREFERENCES,
  MAX_SMALL_ROOM_SIZE,
  type Preferences,
  type TrackKind,
  type VideoPreference,
} from "./protocol.js";

/** A layer may be enlarged by this factor before the next one, with three times the bitrate, is requested. */
const MAX_ENLARGEMENT = 1.2;
/** Heights are rounded up to a multiple of this, so that an animated element causes few messages. */
const HEIGHT_STEP = 30;
/** Above it, `max_height` excludes no layer of any real video. */
const MAX_HEIGHT = 4320;
/**
 * A larger element gets every layer of a screen. Both layers of a browser's screen have one height, so any
 * `max_height` would exclude the one with the full frame rate.
 */
const MAX_SCREEN_THUMBNAIL_HEIGHT = 270;

type Entry = [trackId: string, preference: VideoPreference];

export interface ShownVideo {
  readonly id: string;
  readonly kind: TrackKind;
  readonly priority: number;
  /** Returns the rows of pixels that its largest element can show: 0 if all are hidden, and Infinity for no limit. */
  measureHeight(): number;
}

/** Of an audio track, only the priority counts. */
export function buildPreferences(tracks: Iterable<ShownVideo>): Preferences {
  const [videoEntries, audioEntries]: [Entry[], Entry[]] = [[], []];
  for (const track of tracks) {
    if (getMediaKind(track.kind) === "video") videoEntries.push([track.id, buildPreference(track)]);
    else if (track.priority > 0) audioEntries.push([track.id, { priority: track.priority }]);
  }
  const defaultJson = videoEntries.length > MAX_SMALL_ROOM_SIZE ? findMostCommonJson(videoEntries) : "{}";
  const entries = [...audioEntries, ...videoEntries.filter(([, preference]) => JSON.stringify(preference) !== defaultJson)];
  return {
    ...(defaultJson !== "{}" && { default: JSON.parse(defaultJson) as VideoPreference }),
    tracks: Object.fromEntries(entries.slice(0, MAX_PREFERENCES)),
  };
}

/** With this as the default, a large room's preferences stay short, and most new videos do not change them. */
function findMostCommonJson(entries: readonly Entry[]): string {
  const counts = new Map<string, number>();
  let mostCommon = "{}";
  for (const [, preference] of entries) {
    const json = JSON.stringify(preference);
    const count = (counts.get(json) ?? 0) + 1;
    counts.set(json, count);
    if (count > (counts.get(mostCommon) ?? 0)) mostCommon = json;
  }
  return mostCommon;
}

function buildPreference(video: ShownVideo): VideoPreference {
  const height = video.measureHeight();
  if (height === 0) return { hidden: true };
  const preference: VideoPreference = video.priority > 0 ? { priority: video.priority } : {};
  if (height <= (video.kind === "screen" ? MAX_SCREEN_THUMBNAIL_HEIGHT : MAX_HEIGHT)) {
    preference.max_height = HEIGHT_STEP * Math.ceil(height / MAX_ENLARGEMENT / HEIGHT_STEP);
  }
  return preference;
}
