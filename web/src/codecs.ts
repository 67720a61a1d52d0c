/** Chooses the codec of a local video, and finds those that the browser decodes. */

import type { Codec, TrackInfo, TrackKind } from "./protocol.js";

export type VideoCodec = Exclude<Codec, "opus">;
/** The fields of a track that describe its codec. They are absent for the default, which is Opus or VP8. */
export type CodecChoice = Pick<TrackInfo, "codec" | "can_fall_back">;

const MIME_TYPES: Record<Codec, string> = { opus: "audio/opus", vp8: "video/VP8", h264: "video/H264" };
/** Without it, a node requests no lost video: the browser would repeat the packet's AES-GCM nonce with another header. */
const RTX_MIME_TYPE = "video/rtx";
/** The constrained baseline profile in packetization mode 1, which is the one form of H.264 that a node forwards. */
const H264_PATTERNS = [/\bprofile-level-id=42e0/i, /\bpacketization-mode=1\b/];

function isFormatOf(codec: Codec, { mimeType, sdpFmtpLine = "" }: RTCRtpCodec): boolean {
  return mimeType === MIME_TYPES[codec] && (codec !== "h264" || H264_PATTERNS.every((pattern) => pattern.test(sdpFmtpLine)));
}

/** `side` is undefined where WebRTC is unavailable. */
function supportsH264(side: Pick<typeof RTCRtpSender, "getCapabilities"> | undefined): boolean {
  return side?.getCapabilities("video")?.codecs.some((format) => isFormatOf("h264", format)) ?? false;
}

/** Returns the value of `Hello.codecs`. */
export function listDecodableCodecs(): Codec[] {
  return supportsH264(globalThis.RTCRtpReceiver) ? ["h264"] : [];
}

/** Phones and tablets encode H.264 in hardware, and VP8 in software. An iPad has the user agent of a Mac, which has no touch screen. */
export function isMobileDevice({ userAgent, maxTouchPoints }: Pick<Navigator, "userAgent" | "maxTouchPoints">): boolean {
  return /Android|iPhone|iPad/.test(userAgent) || (userAgent.includes("Macintosh") && maxTouchPoints > 1);
}

/** Returns the codec of a new track, or throws a TypeError. journal/decisions/h264.md has the reasons for the default. */
export function chooseCodec(kind: TrackKind, preferred: VideoCodec | undefined): CodecChoice {
  if (preferred !== undefined && !(["video", "screen"].includes(kind) && ["vp8", "h264"].includes(preferred))) {
    throw new TypeError(
      `preferredCodec is ${JSON.stringify(preferred)} for the kind ${kind}, expected "vp8" or "h264" for a video`,
    );
  }
  const prefersH264 = preferred
    ? preferred === "h264"
    : kind === "video" && "navigator" in globalThis && isMobileDevice(navigator);
  // Codec preferences must also be among the receiver's capabilities.
  const canUseH264 = prefersH264 && supportsH264(globalThis.RTCRtpSender) && supportsH264(globalThis.RTCRtpReceiver);
  return canUseH264 ? { codec: "h264", can_fall_back: true } : {};
}

export function getCodec({ kind, codec }: Pick<TrackInfo, "kind" | "codec">): Codec {
  return codec ?? (kind === "video" || kind === "screen" ? "vp8" : "opus");
}

/** Reports whether this browser plays `track`, at once or after its publisher has fallen back to VP8. */
export function isDecodable(track: TrackInfo): boolean {
  const codec = getCodec(track);
  return codec === "opus" || codec === "vp8" || track.can_fall_back === true || listDecodableCodecs().includes(codec);
}

/** Returns the codec of a node's SDP `section`, which lists only one. */
export function readCodec(section: string): Codec {
  if (section.startsWith("audio")) return "opus";
  return /^a=rtpmap:\d+ H264\//m.test(section) ? "h264" : "vp8";
}

/** Makes `codec` the only one of `transceiver`, which also keeps the SDP of a large room small. */
export function restrictCodecs(transceiver: RTCRtpTransceiver, codec: Codec, sendsRtx: boolean): void {
  const formats = RTCRtpReceiver.getCapabilities(transceiver.receiver.track.kind)?.codecs ?? [];
  transceiver.setCodecPreferences(
    formats.filter((format) => isFormatOf(codec, format) || (sendsRtx && format.mimeType === RTX_MIME_TYPE)),
  );
}
