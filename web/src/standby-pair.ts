/**
 * Keeps a candidate pair to the standby on a transport that the standby can continue. It has no I/O or timers of its own.
 * journal/decisions/browser-ice.md has the browsers' rules on which it relies.
 */

/** A host candidate's local preference is a node's rank, followed by `INDEX_BITS` that keep the order of its addresses. */
const INDEX_BITS = 4;
const MAX_INDEX = (1 << INDEX_BITS) - 1;
const MAX_RANK = 0xffff >> INDEX_BITS;
const TYPE_PREFERENCES = { udp: 126, tcp: 90 };
/** Exceeds the 2.7 s between Chromium's checks of a pair. It doubles with each restart that does not help. */
const FIRST_RESTART_DELAY_MS = 4000;
const MAX_RESTART_DELAY_MS = 256_000;
const CANDIDATE_PATTERN = /^a=candidate:\S+ 1 (udp|tcp) \d+ (\S+) (\d+) .*\r\n/gm;
const END_PATTERN = /^a=end-of-candidates\r\n/m;

/** The standby's addresses, as "ip:port", and whether it reports that its checks are answered. */
export interface StandbyReport {
  candidates: readonly string[];
  isChecked: boolean;
}

export interface PairAction {
  /** Candidates for `addIceCandidate`. */
  addedCandidates?: string[];
  needsRestart?: boolean;
}

/**
 * Both browsers switch only to a pair with a higher priority than the selected one. Every node that this class lists
 * therefore gets a higher rank than all before it, and a standby is listed after the active node.
 */
export class StandbyPair {
  /** False for Firefox, which ignores a candidate unless it comes with an ICE restart. */
  readonly #acceptsLateCandidates: boolean;
  #ufrag?: string;
  #lastRank = 0;
  #activeRank = 0;
  #standby: StandbyReport = { candidates: [], isChecked: false };
  /** The joined candidates of the standby that has `#lastRank`. */
  #listedKey = "";
  /** The addresses that have been listed with `#ufrag`. Chromium never replaces the pair of such an address. */
  #usedAddresses = new Set<string>();
  #unhealthySince?: number;
  #restartDelayMs = 0;

  constructor(acceptsLateCandidates: boolean) {
    this.#acceptsLateCandidates = acceptsLateCandidates;
  }

  /** True once a description has shown that the node controls ICE. */
  get isControlled(): boolean {
    return this.#ufrag !== undefined;
  }

  setStandby(standby: StandbyReport): void {
    if (standby.candidates.join() !== this.#standby.candidates.join()) this.#restartDelayMs = 0;
    this.#standby = standby;
  }

  /** Follows the standby's nomination. */
  promoteStandby(): void {
    this.#activeRank = this.#lastRank;
    this.#listedKey = "";
    this.setStandby({ candidates: [], isChecked: false });
  }

  /** Returns a node's description with the candidates that the browser is to use. Only new credentials have any. */
  rewriteDescription(sdp: string): string {
    const ufrag = /^a=ice-ufrag:(\S+)/m.exec(sdp)?.[1];
    if (/^a=ice-lite/m.test(sdp) || !END_PATTERN.test(sdp)) return sdp;
    if (ufrag === this.#ufrag) return sdp.replace(CANDIDATE_PATTERN, "").replace(END_PATTERN, "");
    this.#ufrag = ufrag;
    this.#usedAddresses = new Set();
    this.#activeRank = this.#takeRank();
    this.#listedKey = "";
    const rankedSdp = sdp.replace(CANDIDATE_PATTERN, (_, protocol: "udp" | "tcp", ip: string, port: string) => {
      const index = [...this.#usedAddresses.add(`${ip} ${port}`)].indexOf(`${ip} ${port}`);
      return `a=${formatCandidate(protocol, `${ip} ${port}`, this.#activeRank, index)}\r\n`;
    });
    if (this.#acceptsLateCandidates) return rankedSdp.replace(END_PATTERN, "");
    // Firefox checks in the order of the lines, and starts no check after a nomination.
    const standbyLines = this.#listStandby().map((candidate) => `a=${candidate}\r\n`);
    return rankedSdp.replace(/^a=candidate:/m, (first) => standbyLines.join("") + first);
  }

  /**
   * Is called regularly while the transport is connected and has no pending offer. `selectedPriority` is that of the
   * selected remote candidate, if the browser tells it.
   */
  pollAction(now: number, selectedPriority?: number): PairAction {
    const { candidates, isChecked } = this.#standby;
    const isOnActiveNode = selectedPriority === undefined || readRank(selectedPriority) === this.#activeRank;
    const isListed = candidates.length === 0 || candidates.join() === this.#listedKey;
    const mayAdd = this.#acceptsLateCandidates && !candidates.some((address) => this.#usedAddresses.has(splitAddress(address)));
    // Until the active node's pair is selected, Chromium would prefer the standby's and then give up the other.
    if (!isListed && mayAdd && isOnActiveNode) {
      this.#unhealthySince = now;
      return { addedCandidates: this.#listStandby() };
    }
    if (isOnActiveNode && isListed && (isChecked || candidates.length === 0)) {
      this.#unhealthySince = undefined;
      this.#restartDelayMs = 0;
      return {};
    }
    this.#unhealthySince ??= now;
    const delayMs = Math.max(this.#restartDelayMs, isListed || mayAdd ? FIRST_RESTART_DELAY_MS : 0);
    if (now - this.#unhealthySince < delayMs) return {};
    this.#unhealthySince = now;
    this.#restartDelayMs = Math.min(Math.max(2 * delayMs, FIRST_RESTART_DELAY_MS), MAX_RESTART_DELAY_MS);
    return { needsRestart: true };
  }

  #takeRank(): number {
    return (this.#lastRank = Math.min(this.#lastRank + 1, MAX_RANK));
  }

  #listStandby(): string[] {
    const { candidates } = this.#standby;
    if (candidates.length === 0) return [];
    const rank = this.#takeRank();
    this.#listedKey = candidates.join();
    return candidates.map(splitAddress).flatMap((address, index) => {
      this.#usedAddresses.add(address);
      return [formatCandidate("udp", address, rank, index), formatCandidate("tcp", address, rank, index)];
    });
  }
}

/** Turns "ip:port" or "[ip]:port" into the two fields of a candidate. */
function splitAddress(address: string): string {
  return address.replace(/^\[?(.*?)\]?:(\d+)$/, "$1 $2");
}

function formatCandidate(protocol: "udp" | "tcp", address: string, rank: number, index: number): string {
  const localPreference = (rank << INDEX_BITS) | Math.max(MAX_INDEX - index, 0);
  const priority = (TYPE_PREFERENCES[protocol] << 24) | (localPreference << 8) | 255;
  return `candidate:${protocol}${localPreference} 1 ${protocol} ${priority} ${address} typ host${protocol === "tcp" ? " tcptype passive" : ""}`;
}

function readRank(priority: number): number {
  return ((priority >> 8) & 0xffff) >> INDEX_BITS;
}

/** Reports whether the browser is one in which a standby's nomination has been tested. Every browser on iOS has Safari's engine. */
export function followsNominations(): boolean {
  return typeof navigator !== "undefined" && /(Chrome|Firefox)\//.test(navigator.userAgent);
}
