/** The driver of one sending section. */

import { isFirefox } from "./firefox.js";

/** Covers the first frames, which an encoder scales down by its start bitrate alone. It takes 28 s to scale up again. */
const RESOLUTION_HOLD_MS = 1000;
/** A negotiation that ends between `getParameters` and `setParameters` makes the second fail. */
const MAX_PARAMETER_ATTEMPT_COUNT = 3;

/** It is reused for another track and never stopped: stopping the first section stops the bundle. */
export class Uplink {
  readonly transceiver: RTCRtpTransceiver;
  /** The track in the last offer, which may have been rolled back. */
  offeredTrackId?: string;
  /** The track that the node attributes this section's packets to. */
  negotiatedTrackId?: string;
  #source: MediaStreamTrack | null = null;
  #attachedSource: MediaStreamTrack | null = null;
  #isActive = false;
  #holdsResolution = false;
  #holdTimer?: number;
  #lastUpdate: Promise<void> = Promise.resolve();

  /** Uses `addTransceiver`, because `addTrack` would take one of the node's sections. */
  constructor(connection: RTCPeerConnection, kind: string) {
    this.transceiver = connection.addTransceiver(kind, { direction: "sendonly", sendEncodings: [{ active: false }] });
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

  /** Detaches the previous source before it returns. A new source is attached by the next `setActive`. */
  async setSource(source: MediaStreamTrack | null): Promise<void> {
    this.#source = source;
    if (this.#attachedSource !== source) await this.#attachSource(null);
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
      await this.#attachSource(needsDetach ? null : this.#source);
    });
    return this.#lastUpdate;
  }

  async #applyParameters(attemptCount: number): Promise<void> {
    const { sender } = this.transceiver;
    const parameters = sender.getParameters();
    const isApplied =
      parameters.encodings.every(({ active }) => active === this.#isActive) &&
      (parameters.degradationPreference === "maintain-resolution") === this.#holdsResolution;
    if (isApplied) return;
    for (const encoding of parameters.encodings) encoding.active = this.#isActive;
    parameters.degradationPreference = this.#holdsResolution ? "maintain-resolution" : undefined;
    try {
      await sender.setParameters(parameters);
    } catch (error) {
      if (attemptCount === 1) throw error;
      await this.#applyParameters(attemptCount - 1);
    }
  }

  async #attachSource(source: MediaStreamTrack | null): Promise<void> {
    if (source === this.#attachedSource) return;
    this.#attachedSource = source;
    await this.transceiver.sender.replaceTrack(source);
  }
}
