/** Carries out the media effects of the state machine, and routes tracks to and from the transports of all links. */

import type { OutgoingTrack } from "./encodings.js";
import { isFirefox } from "./firefox.js";
import { FrameRepeater } from "./frame-repeater.js";
import { type NegotiationOutput, Negotiator } from "./negotiator.js";
import { Peer } from "./peer.js";
import { PlayoutDelayCarrier } from "./playout-delay.js";
import { adjustStartBitrate, DEFAULT_START_KBPS } from "./start-bitrate.js";
import type { Input, MediaEffect, TransportSelection } from "./state/io.js";

/** Bounds how long a superseded peer waits for the next transport's receivers, except in an outage. */
const SUPERSEDED_PEER_TIMEOUT_MS = 2000;
/** Separates the replacements of transports while a browser operation keeps failing. */
const MIN_FAILURE_INTERVAL_MS = 1000;
/** Separates two checks of which link each remote track arrives on. */
const RECEIVER_POLL_INTERVAL_MS = 150;
const ESTIMATE_POLL_INTERVAL_MS = 1000;

export interface MediaHost {
  handleInput: (input: Input) => void;
  /** Called when a result of `listReceivers` may have changed. */
  handleReceiversChanged: () => void;
  /** Called with the failure of a browser operation, for which a transport is being replaced. */
  handleError: (error: unknown) => void;
}

export class MediaDriver {
  readonly #host: MediaHost;
  readonly #iceTransportPolicy: RTCIceTransportPolicy | undefined;
  readonly #transports = new Map<number | undefined, { id: number; peer: Peer; negotiator: Negotiator }>();
  /** A closed transport that no longer sends. Closing its peer before there are new receivers would blank the videos. */
  #superseded?: { peer: Peer; timer: number; stopped: Promise<void> };
  #selection: TransportSelection = {};
  readonly #repeater = new FrameRepeater();
  readonly #playoutDelays = new PlayoutDelayCarrier();
  #startKbps = DEFAULT_START_KBPS;
  #packetTimeMs = 0;
  #nextReceiverPollTime = 0;
  #nextEstimatePollTime = 0;
  #sources: ReadonlyMap<string, OutgoingTrack> = new Map();
  #nextFailureTime = 0;
  #routeCount = 0;

  constructor(host: MediaHost, iceTransportPolicy?: RTCIceTransportPolicy) {
    this.#host = host;
    this.#iceTransportPolicy = iceTransportPolicy;
  }

  applyEffect(effect: MediaEffect): void {
    if (effect.type === "selectTransports") {
      this.#selection = effect.selection;
      return this.#routeMedia();
    }
    if (effect.type === "setPacketTime") {
      this.#packetTimeMs = effect.packetTimeMs;
      return this.#applyPacketTime();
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

  /** Returns the time since the transport to send on last delivered a frame. */
  getMediaAgeMs(): number {
    const receivers = this.#transports.get(this.#selection.sendId)?.peer.listUsedReceivers() ?? [];
    const timestamps = receivers.flatMap((receiver) => receiver.getSynchronizationSources().map(({ timestamp }) => timestamp));
    return Math.max(0, performance.timeOrigin + performance.now() - Math.max(...timestamps));
  }

  /** Does the periodic work that no event triggers. */
  pollMedia(): void {
    const now = performance.now();
    for (const { id, peer } of this.#transports.values()) {
      peer.maintainStandbyPair(now).catch((error: unknown) => this.#failTransport(id, error));
    }
    this.#applyPacketTime();
    if (now >= this.#nextReceiverPollTime) {
      this.#nextReceiverPollTime = now + RECEIVER_POLL_INTERVAL_MS;
      this.#host.handleReceiversChanged();
    }
    if (now >= this.#nextEstimatePollTime) {
      this.#nextEstimatePollTime = now + ESTIMATE_POLL_INTERVAL_MS;
      // The statistics of a connection that has closed meanwhile are not needed.
      Promise.all([this.#carryEstimate(), this.#measurePlayoutDelays()]).catch(() => undefined);
    }
  }

  async #measurePlayoutDelays(): Promise<void> {
    const peer = this.#transports.get(this.#selection.sendId)?.peer;
    if (peer && peer.listUsedReceivers().length > 0) this.#carryPlayoutDelays(await peer.getStats());
  }

  #carryPlayoutDelays(report?: RTCStatsReport): void {
    this.#playoutDelays.updateReceivers([...this.#transports.values()].flatMap(({ peer }) => peer.listReceiverSamples(report)));
  }

  /** Gives the idle transports the estimate of the sending one. Only a remote description can set it, so they offer again. */
  async #carryEstimate(): Promise<void> {
    const estimateKbps = await this.#transports.get(this.#selection.sendId)?.peer.getEstimateKbps();
    if (estimateKbps === undefined) return;
    this.#startKbps = adjustStartBitrate(this.#startKbps, estimateKbps);
    for (const { id, peer, negotiator } of this.#transports.values()) {
      if (id === this.#selection.sendId || peer.startKbps === this.#startKbps) continue;
      peer.startKbps = this.#startKbps;
      this.#reportOutput(id, negotiator.requestOffer());
    }
  }

  /** Only a remote description can set the packet time, so the transport to send on offers again. */
  #applyPacketTime(): void {
    const transport = this.#transports.get(this.#selection.sendId);
    if (!transport || transport.peer.packetTimeMs === this.#packetTimeMs) return;
    transport.peer.packetTimeMs = this.#packetTimeMs;
    this.#reportOutput(transport.id, transport.negotiator.requestOffer());
  }

  #applyTransportEffect(effect: Exclude<MediaEffect, { type: "selectTransports" | "setPacketTime" }>): void {
    if (effect.type === "openTransport") return this.#openTransport(effect.transportId, effect.iceServers);
    const transport = this.#transports.get(effect.transportId);
    // Opening it may have failed.
    if (!transport) return;
    const { id, peer, negotiator } = transport;
    switch (effect.type) {
      case "setIntent":
        return this.#reportOutput(id, negotiator.setIntent(effect.tracks));
      case "negotiate":
        if (effect.message.started) peer.startSpareStreams(effect.message.started);
        return this.#reportOutput(id, negotiator.receiveMessage(effect.message));
      case "continueTransport":
        peer.setIceServers(effect.iceServers);
        peer.verifyPath().catch((error: unknown) => this.#failTransport(id, error));
        return this.#reportOutput(id, negotiator.resumeNegotiation(!effect.isControlled));
      case "restartIce":
        // Firefox gives up the previous path at a restart, and fails sooner than that path may recover.
        if (isFirefox() && !peer.lacksCandidates() && !(effect.isControlled && peer.isConnected())) return;
        return this.#reportOutput(id, effect.isControlled ? negotiator.requestRemoteRestart() : negotiator.resumeNegotiation());
      case "setStandby":
        return peer.standbyPair.setStandby(effect.standby);
      case "moveTransport":
        if (!effect.isRepeated) peer.standbyPair.promoteStandby();
        return this.#reportOutput(id, negotiator.resumeNegotiation(false));
      case "closeTransport":
        return this.#closeTransport(id, peer);
    }
  }

  /** Sets the media to send, by track id. */
  setSources(sources: ReadonlyMap<string, OutgoingTrack>): void {
    this.#sources = sources;
    this.#repeater.setSources([...sources.values()].map(({ source }) => source));
    this.#routeSources();
  }

  /**
   * Returns the receivers to play a track from, starting with that of the link to which publishers send. A muted track
   * has only the primary link's, because another replica may not know of the mute.
   */
  listReceivers(trackId: string, isMuted: boolean): RTCRtpReceiver[] {
    const { sendId, primaryId } = this.#selection;
    const ids = isMuted ? [primaryId] : new Set([sendId, primaryId, ...this.#transports.keys()]);
    const receivers = [...ids].flatMap((id) => this.#transports.get(id)?.peer.findReceiver(trackId) ?? []);
    const superseded = isMuted ? undefined : this.#superseded?.peer.findReceiver(trackId);
    return receivers.length === 0 && superseded ? [superseded] : receivers;
  }

  /** Returns the sender of the link on which a track is encoded. */
  findSender(trackId: string): RTCRtpSender | undefined {
    return this.#choosePeer(trackId)?.findSender(trackId);
  }

  readonly closeSupersededPeer = (): void => {
    if (!this.#superseded) return;
    const { peer, timer } = this.#superseded;
    clearTimeout(timer);
    this.#superseded = undefined;
    this.#host.handleReceiversChanged();
    peer.close();
  };

  /** Keeps the peer during an outage, in which it holds the last frames and reaches no node. */
  readonly #expireSupersededPeer = (): void => {
    const superseded = this.#superseded;
    if (!superseded) return;
    const hasPath = [superseded, ...this.#transports.values()].some(({ peer }) => peer.isConnected());
    if (hasPath || superseded.peer.isClosed) this.closeSupersededPeer();
    else superseded.timer = setTimeout(this.#expireSupersededPeer, SUPERSEDED_PEER_TIMEOUT_MS);
  };

  #closeTransport(id: number, peer: Peer): void {
    this.#transports.delete(id);
    if (peer.listUsedReceivers().length > 0) {
      const previous = this.#superseded;
      clearTimeout(previous?.timer);
      const stopped = peer.setSources(new Map()).catch(() => peer.close());
      this.#superseded = { peer, stopped, timer: setTimeout(this.#expireSupersededPeer, SUPERSEDED_PEER_TIMEOUT_MS) };
      this.#routeMedia();
      previous?.peer.close();
    } else {
      this.#routeMedia();
      peer.close();
    }
  }

  #openTransport(id: number, iceServers: RTCIceServer[]): void {
    const peer = new Peer(id, { iceServers, iceTransportPolicy: this.#iceTransportPolicy }, this.#startKbps, {
      handlePathChanged: (state) => {
        this.#host.handleInput({ type: "pathChanged", transportId: id, state });
        this.#routeSources();
      },
      handleRestartNeeded: () => this.#host.handleInput({ type: "restartNeeded", transportId: id }),
      handleMediaArrived: this.#host.handleReceiversChanged,
    });
    this.#transports.set(id, { id, peer, negotiator: new Negotiator(peer) });
  }

  #reportOutput(transportId: number, operation: Promise<NegotiationOutput>): void {
    operation.then(
      (output) => {
        const hasQueuedMessage = this.#transports.get(transportId)?.negotiator.hasQueuedMessage;
        this.#host.handleInput({ type: "negotiated", transportId, output, hasQueuedMessage });
        this.#routeMedia();
        if (output.message?.reply && transportId === this.#selection.sendId) this.closeSupersededPeer();
      },
      (error: unknown) => this.#failTransport(transportId, error),
    );
  }

  #failTransport(transportId: number, error: unknown): void {
    if (this.#transports.has(transportId)) this.#reportFailure(transportId, error);
  }

  #reportFailure(transportId: number, error: unknown): void {
    // Every operation fails on a connection that the browser has closed, which `pollClosedPeers` reports.
    if (this.#transports.get(transportId)?.peer.isClosed) return;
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
    this.#carryPlayoutDelays();
    this.#host.handleReceiversChanged();
  }

  /** Every transport has the sources. Except for copies of audio, each is encoded by one, once the others have stopped. */
  #routeSources(): void {
    const routeIndex = ++this.#routeCount;
    for (const { id, peer } of this.#transports.values()) {
      peer.setSources(this.#sources).catch((error: unknown) => this.#failTransport(id, error));
    }
    const stopped = this.#setActiveTracks((peer, trackId) => peer.isTrackActive(trackId) && this.#isSender(peer, trackId));
    Promise.all([stopped, this.#superseded?.stopped])
      .then(async () => {
        if (routeIndex !== this.#routeCount) return;
        await this.#setActiveTracks((peer, trackId) => this.#isSender(peer, trackId));
        this.#repeater.repeatFrames();
      })
      // The transport that failed is closed, which routes the sources again.
      .catch(() => undefined);
  }

  #isSender(peer: Peer, trackId: string): boolean {
    const isAudio = this.#sources.get(trackId)?.source.kind === "audio";
    return peer === this.#choosePeer(trackId) || (isAudio && peer === this.#transports.get(this.#selection.copyId)?.peer);
  }

  /** A track stays on its transport until the selected one can carry it. */
  #choosePeer(trackId: string): Peer | undefined {
    const selected = this.#transports.get(this.#selection.sendId);
    if (selected?.peer.canCarryTrack(trackId)) return selected.peer;
    return ([...this.#transports.values()].find(({ peer }) => peer.isTrackActive(trackId)) ?? selected)?.peer;
  }

  async #setActiveTracks(isActive: (peer: Peer, trackId: string) => boolean): Promise<void> {
    await Promise.all(
      [...this.#transports.values()].map(({ id, peer }) =>
        peer
          .setActiveTracks((trackId) => isActive(peer, trackId))
          .catch((error: unknown) => {
            this.#failTransport(id, error);
            throw error;
          }),
      ),
    );
  }
}
