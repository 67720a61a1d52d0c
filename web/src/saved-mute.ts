/**
 * Keeps the user's mute of the microphone and the camera in `sessionStorage`, which the browser preserves when a tab
 * is reloaded or crashes, and copies when it is duplicated. A screen needs no record: each capture asks the user.
 */

import type { TrackKind } from "./protocol.js";

const STORAGE_KEYS: Partial<Record<TrackKind, string>> = { audio: "rsfu.muted.audio", video: "rsfu.muted.video" };

/** The choices that `sessionStorage` refused, as it does in a frame whose cookies are blocked. */
const unsavedMutes = new Map<TrackKind, boolean>();

export function saveMute(kind: TrackKind, muted: boolean): void {
  const key = STORAGE_KEYS[kind];
  if (!key) return;
  try {
    // Both values have one length, so that a mute cannot exceed the quota when it overwrites an unmute.
    sessionStorage.setItem(key, muted ? "1" : "0");
    unsavedMutes.delete(kind);
  } catch {
    unsavedMutes.set(kind, muted);
  }
}

/** Reports whether a new track of `kind` must start muted. */
export function loadMute(kind: TrackKind): boolean {
  const key = STORAGE_KEYS[kind];
  if (!key) return false;
  try {
    return unsavedMutes.get(kind) ?? sessionStorage.getItem(key) === "1";
  } catch {
    // The user may have muted before this page was reloaded or restored.
    return performance.getEntriesByType("navigation").some((entry) => (entry as PerformanceNavigationTiming).type !== "navigate");
  }
}
