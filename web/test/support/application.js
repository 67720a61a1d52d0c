// Runs in the page: an application without reconnect code, which records what its user would see and hear.

import { LocalTrack, Session } from "@wovenleaf/rsfu";

import { buildSignal, SAMPLE_RATE } from "./tone-sequence.js";

const AUDIO_POLL_INTERVAL_MS = 50;
/** Is not affected when a test throttles the timers of the SDK. */
const setExactTimeout = setTimeout;
const CONSTRAINTS = {
  audio: { echoCancellation: false, noiseSuppression: false, autoGainControl: false },
  video: { width: 160, height: 120, frameRate: 30 },
};

/** One element, attached once. `progressTimes` has the times at which it played new media. */
class Player {
  progressTimes = [];
  /** By progress time, the duration of the frames that were presented since the previous one without a callback. */
  unobservedMs = new Map();
  blankFrameCount = 0;

  constructor(track) {
    this.track = track;
    this.element = document.body.appendChild(track.attach());
    if (this.element instanceof HTMLAudioElement) this.#recordAudio();
    else this.#recordFrames();
  }

  async getInboundStats() {
    return [...((await this.track.getStats())?.values() ?? [])].find(({ type }) => type === "inbound-rtp") ?? {};
  }

  /** Returns the red, green and blue of the element's picture, scaled down to one pixel. */
  readPixel() {
    const context = new OffscreenCanvas(1, 1).getContext("2d");
    context.drawImage(this.element, 0, 0, 1, 1);
    return [...context.getImageData(0, 0, 1, 1).data];
  }

  /** A blocked main thread misses callbacks, while the compositor continues to present frames. */
  #recordFrames(previousFrameCount = 0) {
    this.element.requestVideoFrameCallback((_, { rtpTimestamp, presentedFrames }) => {
      const time = Date.now();
      // The black frame of a track that has ended has no RTP timestamp.
      if (rtpTimestamp !== undefined) this.progressTimes.push(time);
      else this.blankFrameCount++;
      const missedCount = presentedFrames - previousFrameCount - 1;
      if (missedCount > 0) this.unobservedMs.set(time, Math.round((1000 * missedCount) / CONSTRAINTS.video.frameRate));
      this.#recordFrames(presentedFrames);
    });
  }

  async #recordAudio() {
    let previousCount = 0;
    let previousPosition = 0;
    while (this.element.isConnected) {
      const { totalSamplesReceived = 0, concealedSamples = 0 } = await this.getInboundStats();
      const decodedCount = totalSamplesReceived - concealedSamples;
      if (decodedCount > previousCount && this.element.currentTime !== previousPosition) this.progressTimes.push(Date.now());
      previousCount = decodedCount;
      previousPosition = this.element.currentTime;
      await new Promise((resolve) =>
        setExactTimeout(resolve, AUDIO_POLL_INTERVAL_MS * document.querySelectorAll("audio").length),
      );
    }
  }
}

function isSending(sender) {
  return sender.track !== null && sender.getParameters().encodings.some(({ active }) => active);
}

export class Application {
  session = new Session();
  players = new Map();
  localTracks = {};
  record = { warnings: [], states: [], attachments: [], publishedTrackIds: [], events: [] };

  /** Every RTCPeerConnection that the SDK has created. */
  connections = [];
  #hedgesAudio = false;

  constructor() {
    const { session, players, record, connections } = this;
    globalThis.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(configuration) {
        super(configuration);
        connections.push(this);
      }
    };
    this.#reportOverlappingSenders();
    this.#recordSignaling();
    session.on("stateChanged", (state) => record.states.push(state));
    session.on("roomEvent", (event) => record.events.push(event));
    session.on("attached", (attachment) => record.attachments.push(attachment));
    session.on("warning", (error) => record.warnings.push(String(error)));
    session.on("ended", (reason) => (record.endCode = reason.code));
    session.on("trackPublished", (track) => {
      record.publishedTrackIds.push(track.id);
      players.set(track.id, new Player(track));
    });
    session.on("trackUnpublished", (track) => {
      players.get(track.id).element.remove();
      players.delete(track.id);
    });
  }

  async join({ kinds, camera, ...options }) {
    this.#hedgesAudio = options.hedgedAudio;
    await this.session.join({ ...options, tracks: await Promise.all(kinds.map((kind) => this.captureTrack(kind, camera))) });
  }

  async captureTrack(kind, camera = CONSTRAINTS.video) {
    const device = kind.endsWith("audio") ? "audio" : "video";
    const stream = await navigator.mediaDevices.getUserMedia({ [device]: device === "video" ? camera : CONSTRAINTS.audio });
    return (this.localTracks[kind] = new LocalTrack(stream.getTracks()[0], { kind }));
  }

  /** Publishes the signal of tone-sequence.js as the microphone. */
  publishTones() {
    const context = new AudioContext({ sampleRate: SAMPLE_RATE });
    const signal = buildSignal();
    const buffer = new AudioBuffer({ length: signal.length, sampleRate: SAMPLE_RATE });
    buffer.copyToChannel(signal, 0);
    const [source, destination] = [
      new AudioBufferSourceNode(context, { buffer, loop: true }),
      context.createMediaStreamDestination(),
    ];
    source.connect(destination);
    source.start();
    return this.session.publish((this.localTracks.audio = new LocalTrack(destination.stream.getTracks()[0], { muted: false })));
  }

  /** Publishes a canvas that is drawn once. */
  publishSlide(color, size = {}) {
    const canvas = document.body.appendChild(Object.assign(document.createElement("canvas"), size));
    const context = Object.assign(canvas.getContext("2d"), { fillStyle: color });
    const [source] = canvas.captureStream().getTracks();
    context.fillRect(0, 0, canvas.width, canvas.height);
    return this.session.publish(new LocalTrack(source, { kind: "screen" }));
  }

  listSendingConnections() {
    return this.connections.filter((connection) => connection.getSenders().some(isSending));
  }

  /** Sets `standbyName` to the last node that sent a welcome without an epoch, and `ownerOffer` to an owner's last offer. */
  #recordSignaling() {
    const handleMessage = ({ data }) => {
      const { epoch, welcome, negotiation } = JSON.parse(data);
      if (negotiation?.offer && epoch) this.ownerOffer = negotiation.offer;
      if (welcome && !epoch) this.standbyName = welcome.node.name;
    };
    globalThis.WebSocket = class extends WebSocket {
      constructor(...parameters) {
        super(...parameters);
        this.addEventListener("message", handleMessage);
      }
    };
  }

  /** Records a warning if a sender is started before the others of its source have stopped, except for one copy of audio. */
  #reportOverlappingSenders() {
    const { setParameters } = RTCRtpSender.prototype;
    const { connections, record } = this;
    const hedgesAudio = () => this.#hedgesAudio;
    RTCRtpSender.prototype.setParameters = function (parameters) {
      const senders = connections.map((connection) => connection.getSenders()).flatMap((own) => (own.includes(this) ? [] : own));
      const otherCount = senders.filter((other) => other.track === this.track && isSending(other)).length;
      const copyCount = this.track?.kind === "audio" && hedgesAudio() ? 1 : 0;
      if (parameters.encodings[0].active && otherCount > copyCount) record.warnings.push("a track is sent on two links");
      return setParameters.call(this, parameters);
    };
  }

  /** Unpublishes the screen track if there is one, and otherwise publishes a copy of the camera as one. */
  toggleScreen() {
    const { screen, video } = this.localTracks;
    this.localTracks.screen = screen ? undefined : new LocalTrack(video.source, { kind: "screen" });
    return screen ? this.session.unpublish(screen) : this.session.publish(this.localTracks.screen);
  }

  /** Describes the connection that sends. `nodePort` is that of its selected pair. */
  async describeTransport() {
    const report = await this.listSendingConnections()[0].getStats();
    const entries = [...report.values()];
    const sumVideoField = (type, field) =>
      entries.reduce((sum, entry) => sum + (entry.type === type && entry.kind === "video" ? (entry[field] ?? 0) : 0), 0);
    const { selectedCandidatePairId, iceRole } = entries.find(({ type }) => type === "transport") ?? {};
    const pair = entries.find(({ id, selected }) => selected || id === selectedCandidatePairId);
    return {
      iceRole,
      nodePort: report.get(pair?.remoteCandidateId)?.port,
      keyframeRequestCount: sumVideoField("outbound-rtp", "pliCount"),
      decodedKeyframeCount: sumVideoField("inbound-rtp", "keyFramesDecoded"),
      decodedFrameCount: sumVideoField("inbound-rtp", "framesDecoded"),
    };
  }

  /** Returns the local ICE candidate that carries the media. Firefox reports none during an ICE restart. */
  async getSelectedCandidate() {
    const stats = await this.findPlayer("video").track.getStats();
    const pairId = [...stats.values()].find(({ type }) => type === "transport").selectedCandidatePairId;
    return stats.get(stats.get(pairId)?.localCandidateId);
  }

  findPlayer(kind) {
    return [...this.players.values()].find(({ track }) => track.kind === kind);
  }

  /** Describes each track that should be playing, from `startTime` on. */
  describePlayback(startTime) {
    const activePlayers = [...this.players.values()].filter(({ track }) => track.subscribed && !track.muted && !track.paused);
    return activePlayers.map(({ track, progressTimes, unobservedMs }) => {
      const times = progressTimes.filter((time) => time > startTime);
      const previousTimes = [progressTimes.findLast((time) => time <= startTime) ?? startTime, ...times];
      const gapsMs = times.map((time, index) => time - previousTimes[index]);
      const freezesMs = times.map((time, index) => gapsMs[index] - (unobservedMs.get(time) ?? 0));
      const [longestGapMs, longestFreezeMs] = [Math.max(0, ...gapsMs), Math.max(0, ...freezesMs)];
      return { kind: track.kind, progressCount: times.length, longestGapMs, longestFreezeMs };
    });
  }
}
