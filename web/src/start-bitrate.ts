/** Carries the bandwidth estimate of the transport that sends over to the others, which cannot probe while idle. */

/** Chromium's estimate for a new connection. */
export const DEFAULT_START_KBPS = 300;
/** The least with which Chromium's VP8 encoder starts at 720p. Below it, a keyframe of that size would delay the restore. */
export const FULL_RESOLUTION_KBPS = 900;
/** Enough for 720p. Chromium also returns to the start bitrate when the device changes to another, unknown network. */
const MAX_START_KBPS = 1500;
/** Each change costs the idle transports an offer, so it must exceed the oscillation of an estimate. */
const MIN_CHANGE_FACTOR = 1.5;

/** Returns the start bitrate that follows `startKbps` when the sending transport's estimate is `estimateKbps`. */
export function adjustStartBitrate(startKbps: number, estimateKbps: number): number {
  const targetKbps = Math.round(Math.min(Math.max(estimateKbps, DEFAULT_START_KBPS), MAX_START_KBPS));
  const isLargeChange = Math.max(targetKbps / startKbps, startKbps / targetKbps) >= MIN_CHANGE_FACTOR;
  return isLargeChange || targetKbps === MAX_START_KBPS ? targetKbps : startKbps;
}

/** Sets the start bitrate in a node's SDP. All video sections get it, because bundled ones must agree on a payload type. */
export function insertStartBitrate(sdp: string, startKbps: number): string {
  if (startKbps === DEFAULT_START_KBPS) return sdp;
  const parameter = `x-google-start-bitrate=${startKbps}`;
  // A node writes no parameters for VP8, and a profile for H.264.
  return sdp
    .replace(/^a=rtpmap:(\d+) VP8\/90000\r\n/gm, `$&a=fmtp:$1 ${parameter}\r\n`)
    .replace(/^a=fmtp:\d+ .*\bprofile-level-id=.*/gm, `$&;${parameter}`);
}

/** Returns the estimate of the selected candidate pair, which not every browser reports. */
export function readEstimateKbps(report: RTCStatsReport): number | undefined {
  for (const { selectedCandidatePairId } of report.values() as Iterable<RTCTransportStats>) {
    const pair = report.get(selectedCandidatePairId ?? "") as RTCIceCandidatePairStats | undefined;
    if (pair?.availableOutgoingBitrate) return pair.availableOutgoingBitrate / 1000;
  }
  return undefined;
}
