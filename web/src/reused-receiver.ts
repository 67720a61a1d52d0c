/** Firefox gives a reused receiver's last frame, and the end of its audio, to the consumers of its next track. */

/** Exceeds what an audio jitter buffer still plays. Waiting for a muted track's first packet would drop its first words. */
const AUDIO_DRAIN_MS = 1000;

const offeredSsrcs = new WeakMap<RTCRtpReceiver, number>();
const reuseTimes = new WeakMap<RTCRtpReceiver, number>();

export function recordOfferedSsrc(receiver: RTCRtpReceiver, ssrc: number): void {
  offeredSsrcs.set(receiver, ssrc);
}

export function recordReuse(receiver: RTCRtpReceiver): void {
  reuseTimes.set(receiver, performance.now());
}

/** Reports whether `receiver` may still play its previous track. It must be polled, because a source is listed for only 10 s. */
export function pollStaleMedia(receiver: RTCRtpReceiver): boolean {
  const reuseTime = reuseTimes.get(receiver);
  if (reuseTime === undefined) return false;
  const isDrained = receiver.track.kind === "audio" && performance.now() - reuseTime >= AUDIO_DRAIN_MS;
  const hasNewMedia = receiver.getSynchronizationSources().some(({ source }) => source === offeredSsrcs.get(receiver));
  if (isDrained || hasNewMedia) reuseTimes.delete(receiver);
  return reuseTimes.has(receiver);
}
