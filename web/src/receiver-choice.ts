/** Decides which of a remote track's receivers, one for each link, is shown. */

/** How long after a switch the previous link may still deliver what was in flight or in its jitter buffer. */
const DRAIN_TIMEOUT_MS = 500;

export class ReceiverChoice {
  /** The RTP timestamp of each receiver's last frame at the previous call. */
  #timestamps = new Map<RTCRtpReceiver, number | undefined>();
  #preferred?: RTCRtpReceiver;
  #preferredSince = 0;
  #chosen?: RTCRtpReceiver;

  /**
   * The first of `receivers` is on the link that publishers should send to. It is chosen at once, because waiting for
   * its media would miss the first frame. Later, the choice follows a publisher that sends to another link.
   */
  chooseReceiver(receivers: readonly RTCRtpReceiver[], now: number): RTCRtpReceiver | undefined {
    const [preferred] = receivers;
    if (preferred !== this.#preferred || !receivers.some((receiver) => receiver === this.#chosen)) {
      this.#chosen = this.#preferred = preferred;
      this.#preferredSince = now;
    }
    // A track is `muted` until its first packet, so a link that has never been used costs no polling.
    const hasAlternative = receivers.slice(1).some(({ track }) => !track.muted);
    const advancing = this.#listAdvancing(hasAlternative ? receivers : []);
    if (now - this.#preferredSince >= DRAIN_TIMEOUT_MS && !advancing.some((receiver) => receiver === this.#chosen)) {
      this.#chosen = advancing[0] ?? this.#chosen;
    }
    return this.#chosen;
  }

  /** Returns the receivers that have delivered a frame since the previous call. */
  #listAdvancing(receivers: readonly RTCRtpReceiver[]): RTCRtpReceiver[] {
    const previous = this.#timestamps;
    this.#timestamps = new Map(receivers.map((receiver) => [receiver, receiver.getSynchronizationSources()[0]?.rtpTimestamp]));
    return receivers.filter((receiver) => ![undefined, previous.get(receiver)].includes(this.#timestamps.get(receiver)));
  }
}
