/** The driver of one sending section. */

import { getCodec } from "./codecs.js";
import { isLayerNeeded, listRids, type OutgoingTrack, planLayers } from "./encodings.js";
import { isFirefox } from "./firefox.js";
import { type Codec, getMediaKind, type TrackInfo, type TrackKind } from "./protocol.js";

/** Covers the first frames, which an encoder scales down by its start bitrate alone. It takes 28 s to scale up again. */
const RESOLUTION_HOLD_MS = 1000;
/** A negotiation that ends between `getParameters` and `setParameters` makes the second fail. */
const MAX_PARAMETER_ATTEMPT_COUNT = 3;
/**
 * Chromium's default is three temporal layers. A still screen then has a base frame only every 4 s, and a receiver that
 * cannot resolve the other frames' references requests a keyframe after 3 s. See journal/decisions/uplink-rtx.md.
 */
const SCREEN_SCALABILITY_MODE = "L1T2";
/** Matches the header extensions that identify a simulcast layer and its retransmissions. */
const LAYER_EXTENSION_PATTERN = /:sdes:(mid|(repaired-)?rtp-stream-id)$/;

/** The part of "WebRTC Extensions" that Chromium has. */
interface HeaderExtensionControl {
  getHeaderExtensionsToNegotiate?: () => { uri: string; direction: RTCRtpTransceiverDirection }[];
  setHeaderExtensionsToNegotiate?: (extensions: { uri: string; direction: RTCRtpTransceiverDirection }[]) => void;
}

/** It is reused for another track of its kind and codec, and never stopped: stopping the first section stops the bundle. */
export class Uplink {
  readonly transceiver: RTCRtpTransceiver;
  readonly trackKind: TrackKind;
  /** The track in the last offer, which may have been rolled back. */
  offeredTrackId?: string;
  /** The track that the node attributes this section's packets to. */
  negotiatedTrackId?: string;
  readonly #codec: Codec;
  readonly #rids: string[];
  #track?: OutgoingTrack;
  /** Tells which encodings were active in the last parameters. */
  #activeFlags: (boolean | undefined)[] = [];
  #attachedSource: MediaStreamTrack | null = null;
  #isActive = false;
  #holdsResolution = false;
  #holdTimer?: number;
  #lastUpdate: Promise<void> = Promise.resolve();

  /** Uses `addTransceiver`, because `addTrack` would take one of the node's sections. */
  constructor(connection: RTCPeerConnection, kind: TrackKind, codec: Codec) {
    this.#rids = listRids(kind);
    this.trackKind = kind;
    this.#codec = codec;
    const encoding = { active: false, ...(kind === "screen" && codec === "vp8" && { scalabilityMode: SCREEN_SCALABILITY_MODE }) };
    const sendEncodings = this.#rids.length > 0 ? this.#rids.map((rid) => ({ rid, ...encoding })) : [encoding];
    this.transceiver = connection.addTransceiver(getMediaKind(kind), { direction: "sendonly", sendEncodings });
    if (this.#rids.length > 0) enableLayerExtensions(this.transceiver as HeaderExtensionControl);
  }

  /** A section keeps its layers, and the parameters of its encoder. */
  canCarryTrack(track: TrackInfo): boolean {
    return track.kind === this.trackKind && getCodec(track) === this.#codec;
  }

  /** Marks the inactive layers as paused in a node's `section`. Chromium would otherwise start them with each description. */
  pauseInactiveLayers(section: string): string {
    const layers = this.#rids.map((rid, index) => (this.#activeFlags[index] ? rid : `~${rid}`));
    return isFirefox() ? section : section.replace(/^a=simulcast:recv \S+/m, `a=simulcast:recv ${layers.join(";")}`);
  }

  get kind(): string {
    return this.transceiver.receiver.track.kind;
  }

  get isActive(): boolean {
    return this.#isActive;
  }

  get sendsVideo(): boolean {
    return this.#isActive && this.#attachedSource?.kind === "video";
  }

  /** Detaches the previous source before it returns. The next `setActive` applies the rest of `track`. */
  async setTrack(track: OutgoingTrack | undefined): Promise<void> {
    this.#track = track;
    if (this.#attachedSource !== track?.source) await this.#attachSource(null);
  }

  /**
   * Starts or stops the encoder, and resolves when the browser has done so. Unlike `replaceTrack`, this keeps the RTP
   * clock of audio running and starts video with a keyframe. `holdsResolution` applies to a start.
   */
  setActive(isActive: boolean, holdsResolution: boolean): Promise<void> {
    if (isActive !== this.#isActive) {
      this.#isActive = isActive;
      this.#holdsResolution = isActive && holdsResolution && this.kind === "video";
      clearTimeout(this.#holdTimer);
      if (this.#holdsResolution) this.#holdTimer = setTimeout(this.#releaseResolution, RESOLUTION_HOLD_MS);
    }
    return this.#enqueueUpdate();
  }

  readonly #releaseResolution = (): void => {
    this.#holdsResolution = false;
    // The next `setActive` reports a failure.
    this.#enqueueUpdate().catch(() => undefined);
  };

  /** The source is attached last, so that a sender that must be idle never encodes. */
  #enqueueUpdate(): Promise<void> {
    this.#lastUpdate = this.#lastUpdate.then(async () => {
      if (this.negotiatedTrackId !== undefined) await this.#applyParameters(MAX_PARAMETER_ATTEMPT_COUNT);
      // Firefox sends audio even if the encoding is not active.
      const needsDetach = !this.#isActive && this.kind === "audio" && isFirefox();
      await this.#attachSource(needsDetach ? null : (this.#track?.source ?? null));
    });
    return this.#lastUpdate;
  }

  async #applyParameters(attemptCount: number): Promise<void> {
    const { sender } = this.transceiver;
    const parameters = sender.getParameters();
    if (!this.#updateParameters(parameters)) return;
    try {
      await sender.setParameters(parameters);
    } catch (error) {
      if (attemptCount === 1) throw error;
      await this.#applyParameters(attemptCount - 1);
    }
  }

  /** Reports whether it has changed `parameters`. Without a track, as during a mute, the layers stay as they are. */
  #updateParameters(parameters: RTCRtpSendParameters): boolean {
    const { encodings } = parameters;
    const track = this.#track;
    const describeParameters = (): string => JSON.stringify([encodings, parameters.degradationPreference ?? null]);
    const previous = describeParameters();
    const layers = track && planLayers(track, track.source.getSettings(), encodings.length);
    for (const [index, encoding] of encodings.entries()) {
      if (layers) {
        const { scaleResolutionDownBy, maxBitrate, maxFramerate } = layers[index] ?? layers.at(-1) ?? {};
        Object.assign(encoding, { scaleResolutionDownBy, maxBitrate, maxFramerate });
      }
      const isNeeded = layers ? isLayerNeeded(index, layers.length, track.layerDemand) : index === 0 || encoding.active === true;
      encoding.active = this.#isActive && isNeeded;
    }
    this.#activeFlags = encodings.map(({ active }) => active);
    parameters.degradationPreference = this.#holdsResolution || track?.kind === "screen" ? "maintain-resolution" : undefined;
    return describeParameters() !== previous;
  }

  async #attachSource(source: MediaStreamTrack | null): Promise<void> {
    if (source === this.#attachedSource) return;
    this.#attachedSource = source;
    await this.transceiver.sender.replaceTrack(source);
  }
}

/** Chromium offers only the extensions of the first video section, which lacks these if a node of 0.3.0 has made it. */
function enableLayerExtensions(transceiver: HeaderExtensionControl): void {
  const extensions = transceiver.getHeaderExtensionsToNegotiate?.() ?? [];
  for (const extension of extensions) {
    if (LAYER_EXTENSION_PATTERN.test(extension.uri)) extension.direction = "sendrecv";
  }
  transceiver.setHeaderExtensionsToNegotiate?.(extensions);
}
