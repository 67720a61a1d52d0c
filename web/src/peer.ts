/** The driver of one RTCPeerConnection. */

import { getCodec, readCodec, restrictCodecs } from "./codecs.js";
import type { OutgoingTrack } from "./encodings.js";
import { isFirefox } from "./firefox.js";
import { GatheringWatchdog, lacksCandidates } from "./gathering-watchdog.js";
import type { SdpEndpoint } from "./negotiator.js";
import { configureOpusEncoder, configureStereoDecoder, setPacketTime } from "./opus.js";
import { selectUplinkOrientation } from "./orientation.js";
import type { JitterBufferStats, ReceiverSample } from "./playout-delay.js";
import type { Offer, StartedStream, TrackInfo } from "./protocol.js";
import { recordOfferedSsrc } from "./reused-receiver.js";
import { StandbyPair } from "./standby-pair.js";
import { insertMaxQuantizer } from "./quantizer.js";
import { FULL_RESOLUTION_KBPS, insertStartBitrate, readEstimateKbps } from "./start-bitrate.js";
import type { PathState } from "./state/io.js";
import { Uplink } from "./uplink.js";

const VERIFICATION_POLL_INTERVAL_MS = 100;
/** Covers the ICE restart that follows a resume. */
const VERIFICATION_TIMEOUT_MS = 2500;
const SECTION_SEPARATOR = "\nm=";

type ValuesByMid = Map<string | null | undefined, string | undefined>;

export interface PeerListener {
  handlePathChanged: (state: PathState) => void;
  /** Called repeatedly while there is neither a path nor a local candidate, or no pair to the standby. */
  handleRestartNeeded: () => void;
  /** Called when a receiver gets its first packet, and when a spare stream gets its track. */
  handleMediaArrived: () => void;
}

export class Peer implements SdpEndpoint {
  /** Takes effect with the next remote description. A change overwrites the estimate that the connection has learned. */
  startKbps: number;
  /** The audio in each packet of a microphone, or 0 for the browser's default. It takes effect with the next remote description. */
  packetTimeMs = 0;
  readonly standbyPair = new StandbyPair(!isFirefox());
  readonly #transportId: number;
  #connection: RTCPeerConnection;
  readonly #listener: PeerListener;
  readonly #watchdog: GatheringWatchdog;
  readonly #uplinks: Uplink[] = [];
  #receivers = new Map<string, RTCRtpReceiver>();
  /** The sections on which the node's last offer has an SSRC but no track, by that SSRC. */
  #spareStreams = new Map<number, { receiver: RTCRtpReceiver; trackId?: string }>();
  readonly #restrictedTransceivers = new WeakSet<RTCRtpTransceiver>();
  #groupIds: ValuesByMid = new Map();
  /** Has a value for the sections on which the node sends stereo. */
  #stereoParameters: ValuesByMid = new Map();
  #verificationCount = 0;

  constructor(transportId: number, configuration: RTCConfiguration, startKbps: number, listener: PeerListener) {
    this.startKbps = startKbps;
    this.#transportId = transportId;
    this.#listener = listener;
    this.#watchdog = new GatheringWatchdog(listener.handleRestartNeeded);
    this.#connection = createConnection(configuration, listener);
  }

  get isClosed(): boolean {
    return this.#connection.signalingState === "closed";
  }

  isConnected(): boolean {
    return this.#connection.connectionState === "connected";
  }

  lacksCandidates(): boolean {
    return lacksCandidates(this.#connection);
  }

  async createOffer(tracks: readonly TrackInfo[], restartsIce: boolean): Promise<Omit<Offer, "id">> {
    this.#assignUplinks(tracks);
    const sdp = await this.#applyLocalDescription(await this.#connection.createOffer({ iceRestart: restartsIce }));
    const trackIds: Record<string, string> = {};
    for (const { transceiver, offeredTrackId } of this.#uplinks) {
      if (transceiver.mid !== null && offeredTrackId) trackIds[transceiver.mid] = offeredTrackId;
    }
    return { sdp: selectUplinkOrientation(sdp, navigator.userAgent), tracks: trackIds };
  }

  async applyAnswer(sdp: string): Promise<void> {
    await this.#applyRemoteDescription("answer", sdp);
    for (const uplink of this.#uplinks) uplink.negotiatedTrackId = uplink.offeredTrackId;
  }

  async answerOffer({ sdp, tracks = {} }: Offer): Promise<string> {
    const ssrcs = matchSections(sdp, /^a=ssrc:(\d+)/m);
    this.startSpareStreams(Object.entries(tracks).map(([mid, id]) => ({ mid, ssrc: Number(ssrcs.get(mid)), track_id: id })));
    await this.#applyRemoteDescription("offer", sdp);
    this.#receivers = new Map();
    const previousSpares = this.#spareStreams;
    this.#spareStreams = new Map();
    this.#groupIds = matchSections(sdp, /^a=msid:(\S+)/m);
    this.#stereoParameters = matchSections(sdp, /;(sprop-stereo=1)/);
    const sections = new Map(sdp.split(SECTION_SEPARATOR).map((section) => [readMid(section), section]));
    for (const transceiver of this.#connection.getTransceivers()) {
      const { mid, receiver } = transceiver;
      const ssrc = Number(ssrcs.get(mid));
      const offeredId = mid === null ? undefined : tracks[mid];
      // A spare stream may have started after the node made this offer.
      const trackId = offeredId ?? previousSpares.get(ssrc)?.trackId;
      if (trackId) this.#receivers.set(trackId, receiver);
      if (ssrc && !offeredId) this.#spareStreams.set(ssrc, { receiver, trackId });
      const section = sections.get(mid ?? "") ?? "";
      if (/^a=send(only|recv)/m.test(section) && !this.#restrictedTransceivers.has(transceiver)) {
        this.#restrictedTransceivers.add(transceiver);
        restrictCodecs(transceiver, readCodec(section), false);
      }
      recordOfferedSsrc(receiver, ssrc);
    }
    return this.#applyLocalDescription(await this.#connection.createAnswer());
  }

  /** Plays those of `streams` that were spare. Their packets are already arriving, so this waits for no description. */
  startSpareStreams(streams: readonly StartedStream[]): void {
    for (const { ssrc, track_id: trackId } of streams) {
      const spare = this.#spareStreams.get(ssrc);
      if (!spare || spare.trackId) continue;
      spare.trackId = trackId;
      this.#receivers.set(trackId, spare.receiver);
      this.#listener.handleMediaArrived();
    }
  }

  async rollBackOffer(): Promise<void> {
    const isFirstOffer = this.#connection.signalingState === "have-local-offer" && !this.#connection.currentRemoteDescription;
    if (!isFirstOffer) return this.#connection.setLocalDescription({ type: "rollback" });
    // After a rollback of its first offer, Chromium may never start ICE. There is no state to keep yet.
    const configuration = this.#connection.getConfiguration();
    this.#connection.close();
    this.#connection = createConnection(configuration, this.#listener);
    this.#uplinks.length = 0;
  }

  /** Detaches at once what is not in `sources`, by track id. The negotiated ones are attached by the next `setActiveTracks`. */
  async setSources(sources: ReadonlyMap<string, OutgoingTrack>): Promise<void> {
    await Promise.all(this.#uplinks.map((uplink) => uplink.setTrack(sources.get(uplink.negotiatedTrackId ?? ""))));
  }

  /** Encodes the negotiated tracks for which `isActive` is true, and stops encoding the others. */
  async setActiveTracks(isActive: (trackId: string) => boolean): Promise<void> {
    const holdsResolution = this.startKbps >= FULL_RESOLUTION_KBPS;
    await Promise.all(
      this.#uplinks.map((uplink) => {
        const trackId = uplink.negotiatedTrackId;
        return uplink.setActive(trackId !== undefined && isActive(trackId), holdsResolution);
      }),
    );
  }

  isTrackActive(trackId: string): boolean {
    return this.#uplinks.some((uplink) => uplink.negotiatedTrackId === trackId && uplink.isActive);
  }

  canCarryTrack(trackId: string): boolean {
    return this.isConnected() && this.#uplinks.some((uplink) => uplink.negotiatedTrackId === trackId);
  }

  /** Returns the receivers that have had a packet. */
  listUsedReceivers(): RTCRtpReceiver[] {
    return [...this.#receivers.values()].filter(({ track }) => !track.muted);
  }

  /** Returns the uplink's bandwidth estimate, unless no video is sent: audio alone does not probe. */
  async getEstimateKbps(): Promise<number | undefined> {
    const report = await this.#uplinks.find((uplink) => uplink.sendsVideo)?.transceiver.sender.getStats();
    return report && readEstimateKbps(report);
  }

  listReceiverSamples(report?: RTCStatsReport): ReceiverSample[] {
    const statsByTrack = new Map<string, JitterBufferStats>();
    report?.forEach((stats: RTCInboundRtpStreamStats) => {
      if (stats.type === "inbound-rtp") statsByTrack.set(stats.trackIdentifier, stats);
    });
    const mids = new Map(this.#connection.getTransceivers().map(({ receiver, mid }) => [receiver, mid]));
    return [...this.#receivers].map(([trackId, receiver]) => ({
      trackId,
      receiver,
      groupId: this.#groupIds.get(mids.get(receiver)),
      stats: statsByTrack.get(receiver.track.id),
    }));
  }

  getStats(): Promise<RTCStatsReport> {
    return this.#connection.getStats();
  }

  findSender(trackId: string): RTCRtpSender | undefined {
    return this.#uplinks.find((uplink) => uplink.negotiatedTrackId === trackId)?.transceiver.sender;
  }

  findReceiver(trackId: string): RTCRtpReceiver | undefined {
    return this.#receivers.get(trackId);
  }

  /**
   * Reports `connected` when the next packet has arrived, and `disconnected` if that takes long. The browser's own state
   * lags by 5 s, and a successful ICE restart may fire no event.
   */
  async verifyPath(): Promise<void> {
    const verificationIndex = ++this.#verificationCount;
    let deadline = performance.now() + VERIFICATION_TIMEOUT_MS;
    let previousCounts = await readReceivedCounts(this.#connection);
    // In any other state, an event reports the next success.
    while (this.isConnected()) {
      await new Promise((resolve) => setTimeout(resolve, VERIFICATION_POLL_INTERVAL_MS));
      const counts = await readReceivedCounts(this.#connection);
      if (verificationIndex !== this.#verificationCount || !this.isConnected()) return;
      const hasReceived = [...counts].some(([pairId, count]) => count > (previousCounts.get(pairId) ?? 0));
      if (hasReceived) {
        this.#listener.handlePathChanged("connected");
        return;
      }
      previousCounts = counts;
      if (performance.now() < deadline) continue;
      deadline = Infinity;
      this.#listener.handlePathChanged("disconnected");
    }
  }

  /** Carries out what `standbyPair` needs. */
  async maintainStandbyPair(now: number): Promise<void> {
    const connection = this.#connection;
    if (!this.standbyPair.isControlled || !this.isConnected() || connection.signalingState !== "stable") return;
    const { mid: sdpMid, receiver } = connection.getTransceivers().find(({ receiver }) => receiver.transport) ?? {};
    const selected = isFirefox() ? undefined : receiver?.transport?.iceTransport.getSelectedCandidatePair();
    const { addedCandidates = [], needsRestart } = this.standbyPair.pollAction(now, selected?.remote.priority ?? undefined);
    if (needsRestart) this.#listener.handleRestartNeeded();
    await Promise.all(addedCandidates.map((candidate) => connection.addIceCandidate({ candidate, sdpMid })));
  }

  /** Takes effect with the next ICE restart. */
  setIceServers(iceServers: RTCIceServer[]): void {
    this.#connection.setConfiguration({ ...this.#connection.getConfiguration(), iceServers });
  }

  close(): void {
    this.#watchdog.stop();
    this.#connection.close();
  }

  /** Gives each link's receivers their own track ids, because Chromium ignores an added track whose id is in the stream. */
  #applyRemoteDescription(type: RTCSdpType, nodeSdp: string): Promise<void> {
    const sections = this.standbyPair
      .rewriteDescription(nodeSdp)
      .split(SECTION_SEPARATOR)
      .map((section) => {
        const mid = readMid(section);
        const uplink = this.#uplinks.find(({ transceiver }) => transceiver.mid === mid);
        const configured = configureOpusEncoder(
          uplink?.pauseInactiveLayers(section) ?? section,
          uplink?.trackKind === "screen_audio",
        );
        return uplink?.trackKind === "audio" ? setPacketTime(configured, this.packetTimeMs) : configured;
      });
    const sdp = insertStartBitrate(sections.join(SECTION_SEPARATOR), this.startKbps).replace(
      /^a=msid:\S+ \S+/gm,
      `$&.${this.#transportId}`,
    );
    return this.#connection.setRemoteDescription({ type, sdp: isFirefox() ? sdp : insertMaxQuantizer(sdp) });
  }

  async #applyLocalDescription({ type, sdp: createdSdp = "" }: RTCSessionDescriptionInit): Promise<string> {
    // A node does not accept this attribute. Chromium would recreate its encoders, with a keyframe, for each offer that has it.
    const sdp = createdSdp
      .replace(/^a=extmap-allow-mixed\r\n/gm, "")
      .split(SECTION_SEPARATOR)
      .map((section) => (this.#stereoParameters.get(readMid(section)) ? configureStereoDecoder(section) : section))
      .join(SECTION_SEPARATOR);
    await this.#connection.setLocalDescription({ type, sdp });
    this.#watchdog.watchGathering(this.#connection, sdp);
    return sdp;
  }

  #assignUplinks(tracks: readonly TrackInfo[]): void {
    for (const uplink of this.#uplinks) {
      if (!tracks.some((track) => track.id === uplink.offeredTrackId && uplink.canCarryTrack(track)))
        uplink.offeredTrackId = undefined;
    }
    for (const track of tracks) {
      if (this.#uplinks.some((uplink) => uplink.offeredTrackId === track.id)) continue;
      this.#allocateUplink(track).offeredTrackId = track.id;
    }
    for (const { transceiver, offeredTrackId } of this.#uplinks) transceiver.direction = offeredTrackId ? "sendonly" : "inactive";
  }

  #allocateUplink(track: TrackInfo): Uplink {
    const idle = this.#uplinks.find((uplink) => !uplink.offeredTrackId && uplink.canCarryTrack(track));
    if (idle) return idle;
    const uplink = new Uplink(this.#connection, track.kind, getCodec(track));
    restrictCodecs(uplink.transceiver, getCodec(track), true);
    this.#uplinks.push(uplink);
    return uplink;
  }
}

function createConnection(configuration: RTCConfiguration, listener: PeerListener): RTCPeerConnection {
  const connection = new RTCPeerConnection({ ...configuration, bundlePolicy: "max-bundle" });
  connection.onconnectionstatechange = () => {
    const state = connection.connectionState;
    if (state === "connected" || state === "disconnected" || state === "failed") listener.handlePathChanged(state);
  };
  connection.ontrack = ({ track }) => (track.onunmute = listener.handleMediaArrived);
  return connection;
}

/** Returns a number for each candidate pair that grows with every packet from the node. */
async function readReceivedCounts(connection: RTCPeerConnection): Promise<Map<string, number>> {
  const counts = new Map<string, number>();
  (await connection.getStats()).forEach(({ type, id, bytesReceived = 0, responsesReceived = 0 }: RTCIceCandidatePairStats) => {
    if (type === "candidate-pair") counts.set(id, bytesReceived + responsesReceived);
  });
  return counts;
}

/** Returns the first group of `pattern` in each section of `sdp`. */
function matchSections(sdp: string, pattern: RegExp): ValuesByMid {
  return new Map(sdp.split(SECTION_SEPARATOR).map((section) => [readMid(section), pattern.exec(section)?.[1]]));
}

function readMid(section: string): string | undefined {
  return /^a=mid:(\S+)/m.exec(section)?.[1];
}
