/** A mute only disables a source. To release the camera and turn its light off, a muted track gets a blank source instead. */

import type { LocalTrack } from "../src/index.js";

export const CAMERA_SIZE = { width: 640, height: 360 };

const blankSources = new WeakSet<MediaStreamTrack>();

export async function releaseCameraIfMuted(track: LocalTrack): Promise<void> {
  if (!track.muted || track.source.readyState !== "live" || blankSources.has(track.source)) return;
  const canvas = Object.assign(document.createElement("canvas"), CAMERA_SIZE);
  canvas.getContext("2d"); // Firefox captures no canvas without a context.
  const [blank] = canvas.captureStream().getTracks() as [MediaStreamTrack];
  blankSources.add(blank);
  await replaceAndStopSource(track, blank);
}

/** The track stays muted. */
export async function captureCameraAgain(track: LocalTrack): Promise<void> {
  const [source] = (await navigator.mediaDevices.getUserMedia({ video: CAMERA_SIZE })).getTracks() as [MediaStreamTrack];
  // The session may have ended while the browser opened the camera.
  if (track.source.readyState === "live") await replaceAndStopSource(track, source);
  else source.stop();
}

async function replaceAndStopSource(track: LocalTrack, source: MediaStreamTrack): Promise<void> {
  const previous = track.source;
  await track.replaceSource(source);
  previous.stop();
}
