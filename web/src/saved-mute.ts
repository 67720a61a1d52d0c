/**
 * Keeps the user's mute of the microphone and the camera in `sessionStorage`, which the browser preserves when a tab
 * is reloaded or crashes, and copies when it is duplicated. A screen needs no record: each capture asks the user.
 */

import type { TrackKind } from "./protocol.js";

const STORAGE_KEYS: Partial<Record<TrackKind, string>> = { audio: "rsfu.muted.audio", video: "rsfu.muted.video" };

/** The choices that `sessionStorage` refused, as it does in a frame whose cookies are blocked. */
const unsavedMutes = new Map<TrackKind, boolean>();
const muteCounts = new Map<TrackKind, number>();

/** Returns how often this page has saved a mute of `kind`. */
export function getSavedMuteCount(kind: TrackKind): number {
  return muteCounts.get(kind) ?? 0;
}

export function saveMute(kind: TrackKind, muted: boolean): void {
  const key = STORAGE_KEYS[kind];
  if (!key) return;
  if (muted) muteCounts.set(kind, getSavedMuteCount(kind) + 1);
  try {
    // Both values have one length, so that a mute cannot exceed the quota when it overwrites an unmute.
    sessionStorage.setItem(key, muted ? "1" : "0");
    unsavedMutes.delete(kind);
  } catch {
    unsavedMutes.set(kind, muted);
    addEventListener("pagehide", retryUnsavedMutes);
  }
}

/** The application may have freed space in the storage. */
function retryUnsavedMutes(): void {
  for (const [kind, muted] of unsavedMutes) saveMute(kind, muted);
}

/** Reports whether a new track of `kind` must start muted. */
export function loadMute(kind: TrackKind): boolean {
  const key = STORAGE_KEYS[kind];
  if (!key) return false;
  try {
    return unsavedMutes.get(kind) ?? readStoredMute(key);
  } catch {
    // The user may have muted before this page was reloaded or restored.
    return performance.getEntriesByType("navigation").some((entry) => (entry as PerformanceNavigationTiming).type !== "navigate");
  }
}

/** Reserves the space of a missing key. It throws if the storage is full, and may thus have refused a mute. */
function readStoredMute(key: string): boolean {
  const value = sessionStorage.getItem(key);
  if (value === null) sessionStorage.setItem(key, "0");
  return value === "1";
}

/** Reports whether a mute of `kind` outlives its track. */
export function isDeviceKind(kind: TrackKind): boolean {
  return kind in STORAGE_KEYS;
}
