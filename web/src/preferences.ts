/** Derives the preferences that a node needs from how the application shows each video. It is pure. */

import { MAX_PREFERENCES, type Preferences, type TrackKind, type VideoPreference } from "./protocol.js";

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

export interface ShownVideo {
  readonly id: string;
  readonly kind: TrackKind;
  readonly priority: number;
  /** Returns the rows of pixels that its largest element can show: 0 if all are hidden, and Infinity for no limit. */
  measureHeight(): number;
}

export function buildPreferences(videos: Iterable<ShownVideo>): Preferences {
  const entries = [...videos].map((video) => [video.id, buildPreference(video)] as const);
  const nonDefaultEntries = entries.filter(([, preference]) => Object.keys(preference).length > 0);
  return { tracks: Object.fromEntries(nonDefaultEntries.slice(0, MAX_PREFERENCES)) };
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
