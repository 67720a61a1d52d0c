/**
 * Detects an ICE session without a local candidate, as under the policy `relay` while the TURN server is down. A browser
 * never reports that as `failed`, because no candidate pair has failed, and it does not gather again by itself.
 */

const TIMEOUT_MS = 2500;
/** Every fourth attempt has this timeout, which allows a TURN server behind TLS at a round-trip time of 2 s. */
const LONG_TIMEOUT_MS = 12_000;
const LONG_ATTEMPT_INTERVAL = 4;

export function lacksCandidates(connection: RTCPeerConnection): boolean {
  return connection.localDescription?.sdp.includes("\na=candidate:") === false;
}

export class GatheringWatchdog {
  readonly #handleFailure: () => void;
  #ufrag?: string;
  #startTime = 0;
  #failureCount = 0;
  #timer?: number;

  constructor(handleFailure: () => void) {
    this.#handleFailure = handleFailure;
  }

  /** Must follow each local description `sdp`. One with new ICE credentials starts gathering. */
  watchGathering(connection: RTCPeerConnection, sdp: string): void {
    const ufrag = /^a=ice-ufrag:(\S+)/m.exec(sdp)?.[1];
    if (ufrag === this.#ufrag) return;
    this.#ufrag = ufrag;
    this.#startTime = performance.now();
    this.#scheduleCheck(connection);
  }

  stop(): void {
    clearTimeout(this.#timer);
  }

  #mayContinue({ iceGatheringState }: RTCPeerConnection): boolean {
    const isLongAttempt = (this.#failureCount + 1) % LONG_ATTEMPT_INTERVAL === 0;
    return isLongAttempt && iceGatheringState === "gathering" && performance.now() - this.#startTime < LONG_TIMEOUT_MS;
  }

  #scheduleCheck(connection: RTCPeerConnection): void {
    const checkCandidates = (): void => {
      if (connection.signalingState === "closed" || !lacksCandidates(connection)) {
        this.#failureCount = 0;
        return;
      }
      // A path of the previous ICE session may work, and fail later.
      if (connection.connectionState !== "connected" && !this.#mayContinue(connection)) {
        this.#failureCount++;
        this.#handleFailure();
      }
      this.#scheduleCheck(connection);
    };
    this.stop();
    this.#timer = setTimeout(checkCandidates, TIMEOUT_MS);
  }
}
