import { getMediaKind, type Presence, type TrackKind } from "./protocol.js";

/** Another member of the room. The object stays the same from `participantJoined` to `participantLeft`. */
export interface RemoteParticipant {
  readonly identity: string;
  /** The display name, or the identity if the token has none. It is untrusted text. */
  readonly name: string;
  /** Changes when the participant joins again, as after a page reload. */
  readonly sessionId: string;
  readonly presence: Presence;
  readonly tracks: ReadonlyMap<string, RemoteTrack>;
}

/** Another participant's track. The object stays the same from `trackPublished` to `trackUnpublished`. */
export interface RemoteTrack {
  readonly id: string;
  readonly kind: TrackKind;
  readonly participant: RemoteParticipant;
  readonly muted: boolean;
  readonly subscribed: boolean;
  /** The node withholds this video because the client's link is congested. It resumes by itself. */
  readonly paused: boolean;
  /**
   * The media for Web Audio or a recorder, or undefined while none is received. Every new transport replaces it,
   * and `trackUpdated` then follows.
   */
  readonly mediaStreamTrack: MediaStreamTrack | undefined;
  /** Plays the track in `element`, or in a new one, across every reconnect. Returns the element. */
  attach(element?: HTMLMediaElement): HTMLMediaElement;
  detach(element: HTMLMediaElement): void;
  /** Returns the statistics of the current receiver, if there is one. They restart with every new transport. */
  getStats(): Promise<RTCStatsReport | undefined>;
}

/** The track that took each receiver last. A node reuses a section, and thus its receiver, for another track. */
const receiverOwners = new WeakMap<RTCRtpReceiver, RemoteTrack>();

export class RemoteTrackHandle implements RemoteTrack {
  muted = false;
  paused = false;
  /** The subscription that the room has saved. */
  hasSubscription = false;
  pendingUnsubscribeCount = 0;
  readonly #stream = new MediaStream();
  readonly #elements = new Set<HTMLMediaElement>();
  #receiver?: RTCRtpReceiver;

  constructor(
    readonly id: string,
    readonly kind: TrackKind,
    readonly participant: RemoteParticipant,
  ) {}

  get subscribed(): boolean {
    return this.hasSubscription && this.pendingUnsubscribeCount === 0;
  }

  get mediaStreamTrack(): MediaStreamTrack | undefined {
    return this.#receiver?.track;
  }

  attach(element: HTMLMediaElement = document.createElement(getMediaKind(this.kind))): HTMLMediaElement {
    element.setAttribute("playsinline", "");
    element.srcObject = this.#stream;
    this.#elements.add(element);
    this.#startPlayback();
    return element;
  }

  detach(element: HTMLMediaElement): void {
    this.#elements.delete(element);
    if (element.srcObject === this.#stream) element.srcObject = null;
  }

  async getStats(): Promise<RTCStatsReport | undefined> {
    return this.#receiver?.getStats();
  }

  /**
   * Swaps the track inside the one stream, so that an element keeps its last frame instead of reloading.
   * It reports whether the receiver has changed.
   */
  setReceiver(receiver: RTCRtpReceiver | undefined): boolean {
    if (receiver === this.#receiver) return false;
    // Both tracks have the same id, and Chromium ignores an added track whose id is in the stream.
    if (this.#receiver) this.#stream.removeTrack(this.#receiver.track);
    if (receiver) this.#stream.addTrack(receiver.track);
    if (receiver) {
      receiverOwners.set(receiver, this);
      receiver.track.enabled = true;
    } else if (this.#receiver && receiverOwners.get(this.#receiver) === this) {
      // A node may still send, and a Web Audio graph or a recorder may still hold the track.
      this.#receiver.track.enabled = false;
    }
    this.#receiver = receiver;
    this.#startPlayback();
    return true;
  }

  dispose(): void {
    this.setReceiver(undefined);
    for (const element of this.#elements) this.detach(element);
  }

  readonly #startPlayback = (): void => {
    if (!this.#receiver) return;
    for (const element of this.#elements) {
      if (element.srcObject !== this.#stream) continue;
      // In Chromium, an element that loaded an empty stream does not start when an audio track is added.
      if (element.readyState === element.HAVE_NOTHING) element.srcObject = this.#stream;
      // An autoplay policy refuses audio until the user has interacted with the page.
      element.play().catch(() => addEventListener("click", this.#startPlayback, { once: true, capture: true }));
    }
  };
}
