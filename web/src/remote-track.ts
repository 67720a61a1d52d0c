import type { ParticipantProfile } from "./attributes.js";
import { ElementWatcher } from "./element-watcher.js";
import { isFirefox } from "./firefox.js";
import { getMediaKind, type Presence, type TrackKind } from "./protocol.js";
import { ReceiverChoice } from "./receiver-choice.js";
import { pollStaleMedia, recordReuse } from "./reused-receiver.js";

const MAX_PRIORITY = 255;

/** Another member of the room. The object stays the same from `participantJoined` to `participantLeft`. */
export interface RemoteParticipant extends ParticipantProfile {
  readonly identity: string;
  /** Changes when the participant joins again, as after a page reload. */
  readonly sessionId: string;
  readonly presence: Presence;
  /** The breakout group. It is `main` by default, and `*` while the participant addresses every group. */
  readonly group: string;
  /** False while the groups keep the participant's media from this session, whatever its subscriptions are. */
  readonly receivable: boolean;
  readonly tracks: ReadonlyMap<string, RemoteTrack>;
}

/** Another participant's track. The object stays the same from `trackPublished` to `trackUnpublished`. */
export interface RemoteTrack {
  readonly id: string;
  readonly kind: TrackKind;
  readonly participant: RemoteParticipant;
  readonly muted: boolean;
  readonly subscribed: boolean;
  /**
   * The node withholds this track because the client's link or the node lacks the capacity, or because a large room has
   * more tracks than one client receives. It resumes by itself.
   */
  readonly paused: boolean;
  /** False if this browser lacks the track's codec, and its publisher cannot change that. The track then has no media. */
  readonly decodable: boolean;
  /**
   * 0 to 255, initially 0. A limited link serves videos by priority, then screens, then the cameras of those who speak.
   * A large room selects both audio and video in that order.
   */
  priority: number;
  /**
   * The media for Web Audio or a recorder, or undefined while none is received. Every move to another link replaces it,
   * and `trackUpdated` then follows. The previous one is stopped. Once it is read, elements no longer limit the video.
   */
  readonly mediaStreamTrack: MediaStreamTrack | undefined;
  /**
   * Plays the track in `element`, or in a new one, across every reconnect. Returns the element. A video arrives in the
   * size that its largest visible element needs, and stops while all of its elements are hidden.
   */
  attach(element?: HTMLMediaElement): HTMLMediaElement;
  detach(element: HTMLMediaElement): void;
  /** Returns the statistics of the current receiver, if there is one. Each link has its own. */
  getStats(): Promise<RTCStatsReport | undefined>;
}

/** The track that took each receiver last. A node reuses a section, and thus its receiver, for another track. */
const receiverOwners = new WeakMap<RTCRtpReceiver, RemoteTrack>();

export class RemoteTrackHandle implements RemoteTrack {
  muted = false;
  paused = false;
  decodable = true;
  /** The subscription that the room has saved. */
  hasSubscription = false;
  pendingUnsubscribeCount = 0;
  readonly #stream = new MediaStream();
  readonly #elements = new Set<HTMLMediaElement>();
  readonly #watchers = new Map<HTMLMediaElement, ElementWatcher>();
  readonly #handlePreferenceChange: () => void;
  #priority = 0;
  #hasOtherConsumer = false;
  readonly #choice = new ReceiverChoice();
  #receivers: readonly RTCRtpReceiver[] = [];
  #receiver?: RTCRtpReceiver;
  /** The application's clone of the receiver's track, which later carries other participants' media. */
  #clone?: MediaStreamTrack;
  #silentPlayer?: HTMLMediaElement;

  constructor(
    readonly id: string,
    readonly kind: TrackKind,
    readonly participant: RemoteParticipant,
    handlePreferenceChange: () => void,
  ) {
    this.#handlePreferenceChange = handlePreferenceChange;
  }

  get priority(): number {
    return this.#priority;
  }

  set priority(priority: number) {
    if (!Number.isInteger(priority) || priority < 0 || priority > MAX_PRIORITY) {
      throw new TypeError(`priority is ${priority}, expected an integer from 0 to ${MAX_PRIORITY}`);
    }
    this.#priority = priority;
    this.#handlePreferenceChange();
  }

  /** Implements `ShownVideo`. */
  measureHeight(): number {
    if (this.#hasOtherConsumer || this.#watchers.size === 0) return Infinity;
    return Math.max(...[...this.#watchers.values()].map((watcher) => watcher.measureHeight()));
  }

  get subscribed(): boolean {
    return this.hasSubscription && this.pendingUnsubscribeCount === 0;
  }

  get mediaStreamTrack(): MediaStreamTrack | undefined {
    if (this.#clone) return this.#clone;
    if (!this.#hasOtherConsumer) this.#handlePreferenceChange();
    this.#hasOtherConsumer = true;
    this.#clone = this.#receiver?.track.clone();
    if (this.#clone?.kind === "audio") this.#silentPlayer = playSilently(this.#clone);
    return this.#clone;
  }

  attach(element: HTMLMediaElement = document.createElement(getMediaKind(this.kind))): HTMLMediaElement {
    element.setAttribute("playsinline", "");
    element.srcObject = this.#stream;
    this.#elements.add(element);
    if (getMediaKind(this.kind) === "video" && !this.#watchers.has(element)) {
      this.#watchers.set(element, new ElementWatcher(element as HTMLVideoElement, this.#handlePreferenceChange));
    }
    this.startPlayback();
    return element;
  }

  detach(element: HTMLMediaElement): void {
    this.#elements.delete(element);
    this.#watchers.get(element)?.stop();
    if (this.#watchers.delete(element)) this.#handlePreferenceChange();
    if (element.srcObject === this.#stream) element.srcObject = null;
  }

  async getStats(): Promise<RTCStatsReport | undefined> {
    return this.#receiver?.getStats();
  }

  /**
   * Plays the track from `candidates`, of which the first is preferred, and silences its other receivers. It changes the
   * tracks of the one stream, so that an element keeps its last frame instead of reloading. It reports whether
   * `mediaStreamTrack` has changed.
   */
  setReceivers(candidates: readonly RTCRtpReceiver[]): boolean {
    for (const receiver of candidates) this.#takeReceiver(receiver);
    const receivers = candidates.filter((receiver) => !pollStaleMedia(receiver));
    const [previous, previousReceivers] = [this.#receiver, this.#receivers];
    this.#receivers = receivers;
    this.#receiver = this.#choice.chooseReceiver(receivers, performance.now());
    if (this.#receiver !== previous) this.#stopClone();
    for (const receiver of receivers) receiver.track.enabled = true;
    // Audio plays from every link that has had a packet, so a move loses none.
    const playing = receivers.filter((other) => other === this.#receiver || (other.track.kind === "audio" && !other.track.muted));
    this.#setStreamTracks(playing.map(({ track }) => track));
    // A node may still send, and a Web Audio graph or a recorder may still hold the track. This follows the removal,
    // because Chromium silences a whole element when one audio track of its stream is disabled.
    for (const receiver of previousReceivers) {
      if (!receivers.includes(receiver) && receiverOwners.get(receiver) === this) receiver.track.enabled = false;
    }
    return this.#receiver !== previous;
  }

  /** Reports whether `mediaStreamTrack` has changed. */
  dispose(): boolean {
    const hasChanged = this.setReceivers([]);
    for (const element of this.#elements) this.detach(element);
    return hasChanged;
  }

  readonly startPlayback = (): void => {
    if (!this.#receiver) return;
    for (const element of this.#elements) {
      if (element.srcObject !== this.#stream) continue;
      // In Chromium, an element that loaded an empty stream does not start when an audio track is added.
      if (element.readyState === element.HAVE_NOTHING) element.srcObject = this.#stream;
      if (this.#stream.getTracks().length > 1) reapplyVolume(element);
      // An autoplay policy refuses audio until the user has interacted with the page.
      element.play().catch(() => addEventListener("click", this.startPlayback, { once: true, capture: true }));
    }
  };

  #takeReceiver(receiver: RTCRtpReceiver): void {
    const previousOwner = receiverOwners.get(receiver) ?? this;
    receiverOwners.set(receiver, this);
    if (previousOwner !== this && isFirefox()) recordReuse(receiver);
  }

  /** Adds before it removes, because an element ends when its stream has no track. */
  #setStreamTracks(tracks: readonly MediaStreamTrack[]): void {
    const previousTracks = this.#stream.getTracks();
    const addedTracks = tracks.filter((track) => !previousTracks.includes(track));
    // Firefox never renders a video track that was added beside another one.
    if (addedTracks[0]?.kind === "video" && isFirefox()) previousTracks.forEach((track) => this.#stream.removeTrack(track));
    for (const track of addedTracks) this.#stream.addTrack(track);
    for (const track of previousTracks) {
      if (!tracks.includes(track)) this.#removeStreamTrack(track);
    }
    if (addedTracks.length > 0) this.startPlayback();
  }

  /** In Chromium, a receiver keeps the volume with which its track left a stream, and then plays without an element. */
  #removeStreamTrack(track: MediaStreamTrack): void {
    const elements = [...this.#elements].filter(({ srcObject }) => track.kind === "audio" && srcObject === this.#stream);
    const volumes = new Map(elements.map((element) => [element, element.volume]));
    for (const element of elements) element.volume = 0;
    this.#stream.removeTrack(track);
    for (const [element, volume] of volumes) element.volume = volume;
  }

  #stopClone(): void {
    if (this.#silentPlayer) this.#silentPlayer.srcObject = null;
    this.#clone?.stop();
    this.#clone = this.#silentPlayer = undefined;
  }
}

/** Chromium decodes remote audio only while an element plays some. Autoplay policies allow a muted video element. */
function playSilently(track: MediaStreamTrack): HTMLMediaElement {
  const element = Object.assign(document.createElement("video"), {
    muted: true,
    playsInline: true,
    srcObject: new MediaStream([track]),
  });
  // Clearing `srcObject` rejects a pending `play`.
  element.play().catch(() => undefined);
  return element;
}

/** In Chromium, a second audio track of a playing stream is silent until the element's volume changes. */
function reapplyVolume(element: HTMLMediaElement): void {
  const { volume } = element;
  element.volume = 0.99 * volume;
  element.volume = volume;
}
