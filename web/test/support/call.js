// Runs in the page: one audio-only session, of which a page may have many.

import { LocalTrack, Session } from "@wovenleaf/rsfu";

/** The track that each sender was last given. `sender.track` follows only after a task. */
const senderTracks = new Map();
const { replaceTrack } = RTCRtpSender.prototype;
RTCRtpSender.prototype.replaceTrack = function (track) {
  senderTracks.set(this, track);
  return replaceTrack.call(this, track);
};

const [microphone] = (await navigator.mediaDevices.getUserMedia({ audio: true })).getTracks();

export class Call {
  #session = new Session();
  #localTrack = new LocalTrack(microphone.clone(), { muted: false });
  #element = new Audio();
  #options;
  #remoteTrack;
  #endCode = null;
  #joinCount = 0;
  #pendingCount = 0;

  constructor(options) {
    this.#options = { ...options, tracks: [this.#localTrack], standby: false, timeoutMs: 60_000 };
    this.#session.on("trackPublished", (track) => (this.#remoteTrack = track).attach(this.#element));
    this.#session.on("participantJoined", () => this.#joinCount++);
    this.#session.on("ended", ({ code }) => (this.#endCode = code));
  }

  /** Starts the action without waiting for its result. */
  startAction(name) {
    const actions = {
      join: () => this.#session.join(this.#options),
      leave: () => this.#session.leave(),
      close: () => this.#session.close(),
      mute: () => this.#session.setMuted(this.#localTrack, true),
      unpublish: () => this.#session.unpublish(this.#localTrack),
      stopSource: () => this.#localTrack.source.stop(),
      unsubscribe: () => this.#session.setSubscribed(this.#remoteTrack, false),
    };
    this.#pendingCount++;
    Promise.allSettled([actions[name]()]).then(() => this.#pendingCount--);
  }

  describeMedia() {
    const { source } = this.#localTrack;
    return {
      isSending: source.readyState === "live" && [...senderTracks.values()].includes(source),
      isPlaying: this.#element.srcObject?.active ?? false,
    };
  }

  describeSession() {
    return { ...this.describeMedia(), state: this.#session.state, endCode: this.#endCode, pendingCount: this.#pendingCount };
  }

  /** Describes the room's other participant. */
  describePeer() {
    const [peer] = this.#session.participants.values();
    if (!peer) return this.#joinCount === 0 ? "never joined" : "left";
    if (peer.presence !== "connected") return peer.presence;
    const [track] = peer.tracks.values();
    if (!track) return "unpublished";
    return track.muted ? "muted" : "audible";
  }
}
