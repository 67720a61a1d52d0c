/** The driver of one RTCPeerConnection. */

import type { SdpEndpoint } from "./negotiator.js";
import { getMediaKind, type Offer, type TrackInfo } from "./protocol.js";
import type { PathState } from "./state/io.js";

/** The codecs of a node. Offering only these keeps the SDP of a large room small. */
const MIME_TYPES = ["audio/opus", "video/VP8"];

/** A sending section. It is reused for another track and never stopped: stopping the first one stops the bundle. */
interface Uplink {
  readonly transceiver: RTCRtpTransceiver;
  /** The track in the last offer, which may have been rolled back. */
  offeredTrackId?: string;
  /** The track that the node attributes this section's packets to. */
  negotiatedTrackId?: string;
  source: MediaStreamTrack | null;
}

export interface PeerListener {
  handlePathChanged: (state: PathState) => void;
  /** Called when a receiver gets its first packet. */
  handleMediaArrived: () => void;
}

export class Peer implements SdpEndpoint {
  #connection: RTCPeerConnection;
  readonly #listener: PeerListener;
  readonly #uplinks: Uplink[] = [];
  #receivers = new Map<string, RTCRtpReceiver>();

  constructor(configuration: RTCConfiguration, listener: PeerListener) {
    this.#listener = listener;
    this.#connection = createConnection(configuration, listener);
  }

  get isClosed(): boolean {
    return this.#connection.signalingState === "closed";
  }

  async createOffer(tracks: readonly TrackInfo[], restartsIce: boolean): Promise<Omit<Offer, "id">> {
    this.#assignUplinks(tracks);
    const sdp = await this.#applyLocalDescription(await this.#connection.createOffer({ iceRestart: restartsIce }));
    const trackIds: Record<string, string> = {};
    for (const { transceiver, offeredTrackId } of this.#uplinks) {
      if (transceiver.mid !== null && offeredTrackId) trackIds[transceiver.mid] = offeredTrackId;
    }
    return { sdp, tracks: trackIds };
  }

  async applyAnswer(sdp: string): Promise<void> {
    await this.#connection.setRemoteDescription({ type: "answer", sdp });
    for (const uplink of this.#uplinks) uplink.negotiatedTrackId = uplink.offeredTrackId;
  }

  async answerOffer({ sdp, tracks = {} }: Offer): Promise<string> {
    await this.#connection.setRemoteDescription({ type: "offer", sdp });
    this.#receivers = new Map();
    for (const { mid, receiver } of this.#connection.getTransceivers()) {
      const trackId = mid === null ? undefined : tracks[mid];
      if (trackId) this.#receivers.set(trackId, receiver);
    }
    return this.#applyLocalDescription(await this.#connection.createAnswer());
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

  /** Sends those of `sources`, by track id, that are negotiated, and stops sending everything else. */
  async setSources(sources: ReadonlyMap<string, MediaStreamTrack>): Promise<void> {
    await Promise.all(
      this.#uplinks.map(async (uplink) => {
        const source = sources.get(uplink.negotiatedTrackId ?? "") ?? null;
        if (source === uplink.source) return;
        uplink.source = source;
        await uplink.transceiver.sender.replaceTrack(source);
      }),
    );
  }

  findReceiver(trackId: string): RTCRtpReceiver | undefined {
    return this.#receivers.get(trackId);
  }

  /** Takes effect with the next ICE restart. */
  setIceServers(iceServers: RTCIceServer[]): void {
    this.#connection.setConfiguration({ ...this.#connection.getConfiguration(), iceServers });
  }

  close(): void {
    this.#connection.close();
  }

  async #applyLocalDescription(description: RTCSessionDescriptionInit): Promise<string> {
    await this.#connection.setLocalDescription(description);
    return description.sdp ?? "";
  }

  #assignUplinks(tracks: readonly TrackInfo[]): void {
    for (const uplink of this.#uplinks) {
      if (!tracks.some(({ id }) => id === uplink.offeredTrackId)) uplink.offeredTrackId = undefined;
    }
    for (const { id, kind } of tracks) {
      if (this.#uplinks.some((uplink) => uplink.offeredTrackId === id)) continue;
      this.#allocateUplink(getMediaKind(kind)).offeredTrackId = id;
    }
    for (const { transceiver, offeredTrackId } of this.#uplinks) transceiver.direction = offeredTrackId ? "sendonly" : "inactive";
  }

  /** Uses `addTransceiver`, because `addTrack` would take one of the node's sections. */
  #allocateUplink(kind: string): Uplink {
    const idle = this.#uplinks.find((uplink) => !uplink.offeredTrackId && uplink.transceiver.receiver.track.kind === kind);
    if (idle) return idle;
    const uplink = { transceiver: this.#connection.addTransceiver(kind, { direction: "sendonly" }), source: null };
    restrictCodecs(uplink.transceiver);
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
  connection.ontrack = ({ track, transceiver }) => {
    track.onunmute = listener.handleMediaArrived;
    restrictCodecs(transceiver);
  };
  return connection;
}

function restrictCodecs(transceiver: RTCRtpTransceiver): void {
  const codecs = RTCRtpReceiver.getCapabilities(transceiver.receiver.track.kind)?.codecs ?? [];
  transceiver.setCodecPreferences(codecs.filter((codec) => MIME_TYPES.includes(codec.mimeType)));
}
