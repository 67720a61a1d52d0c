/** Carries out the media effects of the state machine, and routes tracks to and from the selected transports. */

import { type NegotiationOutput, Negotiator } from "./negotiator.js";
import { Peer } from "./peer.js";
import type { Input, MediaEffect, TransportSelection } from "./state/io.js";

/** Bounds how long a superseded peer waits for the next transport's receivers. */
const SUPERSEDED_PEER_TIMEOUT_MS = 2000;
/** Separates the replacements of transports while a browser operation keeps failing. */
const MIN_FAILURE_INTERVAL_MS = 1000;

export interface MediaHost {
  handleInput: (input: Input) => void;
  /** Called when a result of `findReceiver` may have changed. */
  handleReceiversChanged: () => void;
  /** Called with the failure of a browser operation, for which a transport is being replaced. */
  handleError: (error: unknown) => void;
}

export class MediaDriver {
  readonly #host: MediaHost;
  readonly #iceTransportPolicy: RTCIceTransportPolicy | undefined;
  readonly #transports = new Map<number | undefined, { id: number; peer: Peer; negotiator: Negotiator }>();
  /** A closed transport that no longer sends. Closing its peer before there are new receivers would blank the videos. */
  #superseded?: { peer: Peer; timer: number };
  #selection: TransportSelection = { isSwitching: false };
  #sources: ReadonlyMap<string, MediaStreamTrack> = new Map();
  #nextFailureTime = 0;

  constructor(host: MediaHost, iceTransportPolicy?: RTCIceTransportPolicy) {
    this.#host = host;
    this.#iceTransportPolicy = iceTransportPolicy;
  }

  applyEffect(effect: MediaEffect): void {
    if (effect.type === "selectTransports") {
      this.#selection = effect.selection;
      return this.#routeMedia();
    }
    try {
      this.#applyTransportEffect(effect);
    } catch (error) {
      this.#reportFailure(effect.transportId, error);
    }
  }

  /**
   * Returns a failure for each transport whose connection was closed from outside, which fires no `connectionstatechange`.
   * Chromium closes every connection when the system suspends.
   */
  pollClosedPeers(): Input[] {
    const closedTransports = [...this.#transports.values()].filter(({ peer }) => peer.isClosed);
    return closedTransports.map(({ id }) => ({ type: "pathChanged", transportId: id, state: "failed" }));
  }

  #applyTransportEffect(effect: Exclude<MediaEffect, { type: "selectTransports" }>): void {
    if (effect.type === "openTransport") return this.#openTransport(effect.transportId, effect.iceServers);
    const transport = this.#transports.get(effect.transportId);
    // A standby can be closed before its transport is opened.
    if (!transport) return;
    const { id, peer, negotiator } = transport;
    switch (effect.type) {
      case "setIntent":
        return this.#reportOutput(id, negotiator.setIntent(effect.tracks));
      case "negotiate":
        return this.#reportOutput(id, negotiator.receiveMessage(effect.message));
      case "continueTransport":
        peer.setIceServers(effect.iceServers);
        return this.#reportOutput(id, negotiator.resumeNegotiation());
      case "closeTransport":
        return this.#closeTransport(id, peer);
    }
  }

  /** Sets the media to send, by track id. */
  setSources(sources: ReadonlyMap<string, MediaStreamTrack>): void {
    this.#sources = sources;
    this.#routeSources();
  }

  /** Returns the receiver to play. During a planned handover it is the previous one until the current one has media. */
  findReceiver(trackId: string): RTCRtpReceiver | undefined {
    const current = this.#transports.get(this.#selection.currentId)?.peer.findReceiver(trackId);
    const previous = this.#transports.get(this.#selection.previousId)?.peer.findReceiver(trackId);
    return current && !current.track.muted ? current : (previous ?? current ?? this.#superseded?.peer.findReceiver(trackId));
  }

  readonly closeSupersededPeer = (): void => {
    clearTimeout(this.#superseded?.timer);
    this.#superseded?.peer.close();
    this.#superseded = undefined;
  };

  #closeTransport(id: number, peer: Peer): void {
    this.#transports.delete(id);
    if (id !== this.#selection.currentId) return peer.close();
    this.closeSupersededPeer();
    this.#superseded = { peer, timer: setTimeout(this.closeSupersededPeer, SUPERSEDED_PEER_TIMEOUT_MS) };
    peer.setSources(new Map()).catch(() => peer.close());
  }

  #openTransport(id: number, iceServers: RTCIceServer[]): void {
    const peer = new Peer(
      { iceServers, iceTransportPolicy: this.#iceTransportPolicy },
      {
        handlePathChanged: (state) => this.#host.handleInput({ type: "pathChanged", transportId: id, state }),
        handleMediaArrived: this.#host.handleReceiversChanged,
      },
    );
    this.#transports.set(id, { id, peer, negotiator: new Negotiator(peer) });
  }

  #reportOutput(transportId: number, operation: Promise<NegotiationOutput>): void {
    operation.then(
      (output) => {
        this.#host.handleInput({ type: "negotiated", transportId, output });
        this.#routeMedia();
        if (output.message?.reply) this.closeSupersededPeer();
      },
      (error: unknown) => this.#failTransport(transportId, error),
    );
  }

  #failTransport(transportId: number, error: unknown): void {
    if (this.#transports.has(transportId)) this.#reportFailure(transportId, error);
  }

  #reportFailure(transportId: number, error: unknown): void {
    const reportInput = (): void => {
      this.#nextFailureTime = performance.now() + MIN_FAILURE_INTERVAL_MS;
      this.#host.handleInput({ type: "pathChanged", transportId, state: "failed" });
    };
    const delayMs = this.#nextFailureTime - performance.now();
    if (delayMs > 0) setTimeout(reportInput, delayMs);
    else reportInput();
    this.#host.handleError(error);
  }

  #routeMedia(): void {
    this.#routeSources();
    this.#host.handleReceiversChanged();
  }

  /** An encoder starts with a keyframe, so a video track can switch transports at any time. */
  #routeSources(): void {
    const { currentId, previousId, isSwitching } = this.#selection;
    const sendingId = isSwitching ? currentId : (previousId ?? currentId);
    for (const { id, peer } of this.#transports.values()) {
      peer.setSources(id === sendingId ? this.#sources : new Map()).catch((error: unknown) => this.#failTransport(id, error));
    }
  }
}
