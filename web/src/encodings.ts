/** Chooses the size, frame rate and bitrate of each simulcast layer of a track. It is pure. */

import type { TrackKind } from "./protocol.js";

/** A track to send. */
export interface OutgoingTrack {
  source: MediaStreamTrack;
  kind: TrackKind;
  /** The application's limit for all layers together. */
  maxKbps?: number;
  /** The default is all layers. */
  layerDemand?: LayerDemand;
}

/** Subscribers need `layerCount` layers from the smallest, except those whose bit `1 << index` is in `omitted`. */
export interface LayerDemand {
  layerCount: number;
  omitted: number;
}

export interface Size {
  width?: number;
  height?: number;
}

/** The parameters of an `RTCRtpEncodingParameters` that the SDK owns, other than `active`. */
export interface Layer {
  scaleResolutionDownBy?: number;
  maxBitrate?: number;
  maxFramerate?: number;
}

/** A camera always negotiates three layers, so that its source can change its size without an offer. */
const RIDS: Partial<Record<TrackKind, string[]>> = { video: ["q", "h", "f"], screen: ["q", "f"] };
/** Chromium encodes a second layer from the first number of pixels on, and a third from the second. */
const MIN_PIXEL_COUNTS = [480 * 270, 960 * 540];
/** These give 150, 460 and 1,430 kbit/s for 180, 360 and 720 rows at 16:9. */
const NOMINAL_PIXEL_COUNT = 320 * 180;
const NOMINAL_BITRATE = 150_000;
const BITRATE_EXPONENT = 0.8125;
const MIN_CAMERA_BITRATE = 100_000;
/** Both layers of a screen have its full resolution, which keeps text readable. The first one fits a link of 1 Mbit/s. */
const SCREEN_LAYERS: Layer[] = [
  { scaleResolutionDownBy: 1, maxBitrate: 500_000, maxFramerate: 5 },
  // Without its own `maxFramerate`, Chromium gives this layer that of the first.
  { scaleResolutionDownBy: 1, maxBitrate: 2_500_000, maxFramerate: 30 },
];
/** The largest layer is not encoded if the application's limit leaves it less than this fraction of its bitrate. */
const MIN_BITRATE_SHARE = 0.4;

/** Returns the RTP stream ids of a section for `kind`, smallest layer first. Audio has none. */
export function listRids(kind: TrackKind): string[] {
  return RIDS[kind] ?? [];
}

/** Returns the layers that are worth encoding, smallest first, for a section that has negotiated `encodingCount`. */
export function planLayers({ kind, maxKbps }: OutgoingTrack, size: Size, encodingCount: number): Layer[] {
  const layers = listFullLayers(kind, size).slice(-encodingCount);
  return maxKbps === undefined ? layers : limitLayers(layers, 1000 * maxKbps);
}

/** The largest of `plannedCount` layers is never omitted, because the node may not know yet that a larger one has ended. */
export function isLayerNeeded(index: number, plannedCount: number, demand: LayerDemand | undefined): boolean {
  const largestIndex = Math.min(plannedCount, demand?.layerCount ?? Infinity) - 1;
  return index === largestIndex || (index < largestIndex && ((demand?.omitted ?? 0) & (1 << index)) === 0);
}

function listFullLayers(kind: TrackKind, { width = 0, height = 0 }: Size): Layer[] {
  if (kind === "screen") return SCREEN_LAYERS;
  if (kind !== "video") return [{}];
  // A source that has had no frame may have no size.
  if (width * height === 0) return [{ scaleResolutionDownBy: 1 }];
  const upperCount = MIN_PIXEL_COUNTS.filter((pixelCount) => width * height >= pixelCount).length;
  return [4, 2, 1].slice(-1 - upperCount).map((scale) => {
    const bitrate = NOMINAL_BITRATE * ((width * height) / scale ** 2 / NOMINAL_PIXEL_COUNT) ** BITRATE_EXPONENT;
    return { scaleResolutionDownBy: scale, maxBitrate: Math.round(Math.max(bitrate, MIN_CAMERA_BITRATE)) };
  });
}

/** Gives the largest layer what the others leave of `maxBitrate`. */
function limitLayers(layers: Layer[], maxBitrate: number): Layer[] {
  const [lowerLayers, largest] = [layers.slice(0, -1), layers.at(-1)];
  const remainder = lowerLayers.reduce((rest, layer) => rest - (layer.maxBitrate ?? 0), maxBitrate);
  if (lowerLayers.length > 0 && remainder < MIN_BITRATE_SHARE * (largest?.maxBitrate ?? 0))
    return limitLayers(lowerLayers, maxBitrate);
  return [...lowerLayers, { ...largest, maxBitrate: Math.round(remainder) }];
}
