/** Carries out the socket effects of the state machine. */

import { isFirefox } from "./firefox.js";
import { type ServerMessage, PATH, SUBPROTOCOL } from "./protocol.js";
import type { Input, SocketEffect } from "./state/io.js";
import { DIAL_TIMEOUT_MS } from "./state/timers.js";

/**
 * Browsers delay new WebSockets by seconds once many have failed, but not HTTP requests. For this long after
 * creating a WebSocket that did not open, a dial of that node therefore waits for any HTTP response first.
 * The period ends, because a content security policy may forbid that request.
 */
const PROBING_PERIOD_MS = 5000;
/**
 * The period while Firefox is offline. Its delay grows by half with each failure, and behind a proxy all ports of a host
 * share it. This period ends too, because `navigator.onLine` can be false although the nodes are reachable.
 */
const OFFLINE_PROBING_PERIOD_MS = 15_000;
const PROBE_PATH = "/livez";
/** DNS, TCP, TLS and the upgrade. A probe takes at least one. */
const HANDSHAKE_ROUND_TRIP_COUNT = 4;
/** Ends an unprobed redial once a probe of any port of its host name succeeds. It began in the outage, and Firefox queues all ports behind it. */
const UNPROBED_REDIAL_TIMEOUT_MS = 250;

interface SocketEntry {
  socket: WebSocket;
  url: string;
  startTime: number;
  /** An earlier WebSocket of `url` did not open, and no probe preceded this one. */
  isUnprobedRedial: boolean;
}

interface ProbeResult {
  durationMs: number;
  expiryTime: number;
}

export class SocketDriver {
  readonly #handleInput: (input: Input) => void;
  readonly #handleRefusedUrl: (error: unknown) => void;
  readonly #refusedUrls = new Set<string>();
  readonly #probes = new Map<number, AbortController>();
  readonly #sockets = new Map<number, SocketEntry>();
  /** The creation time of the last WebSocket of each URL, until one opens. */
  readonly #probingStartTimes = new Map<string, number>();
  /**
   * The last successful probe of each URL, which later dials reuse while a handshake is pending. A fixed number of probes
   * between two handshakes can make a round-robin load balancer send every handshake to the same stalled node.
   */
  readonly #probeResults = new Map<string, ProbeResult>();
  /** `navigator.onLine` is ignored unless it was true when the last WebSocket opened. */
  #wasFirefoxOnline = false;

  /** `handleRefusedUrl` is called once for each URL that the WebSocket constructor refuses, such as ws:// on an HTTPS page. */
  constructor(handleInput: (input: Input) => void, handleRefusedUrl: (error: unknown) => void) {
    this.#handleInput = handleInput;
    this.#handleRefusedUrl = handleRefusedUrl;
  }

  isUrlRefused(url: string): boolean {
    return this.#refusedUrls.has(normalizeUrl(url));
  }

  applyEffect(effect: SocketEffect): void {
    const { generation } = effect;
    switch (effect.type) {
      case "dial":
        return this.#dialNode(generation, normalizeUrl(effect.url));
      case "send":
        return this.#sockets.get(generation)?.socket.send(JSON.stringify(effect.message));
      case "close":
        this.#probes.get(generation)?.abort();
        this.#sockets.get(generation)?.socket.close();
        this.#probes.delete(generation);
        this.#sockets.delete(generation);
    }
  }

  #dialNode(generation: number, url: string): void {
    const startTime = performance.now();
    const periodMs = this.#wasFirefoxOnline && !navigator.onLine ? OFFLINE_PROBING_PERIOD_MS : PROBING_PERIOD_MS;
    const needsProbe = startTime < (this.#probingStartTimes.get(url) ?? -Infinity) + periodMs;
    const hasHandshake = this.#listHandshakes().some((handshake) => handshake.url === url);
    if (!needsProbe && !hasHandshake) return this.#openSocket(generation, url, this.#probingStartTimes.has(url));
    const result = this.#probeResults.get(url);
    if (hasHandshake && result && startTime < result.expiryTime) return this.#openProbedSocket(generation, url, result);
    const probe = new AbortController();
    this.#probes.set(generation, probe);
    fetch(url.replace(/^ws/, "http") + PROBE_PATH, {
      mode: "no-cors",
      cache: "no-store",
      credentials: "omit",
      signal: probe.signal,
    })
      .then(() => {
        if (probe.signal.aborted) return;
        const newResult = { durationMs: performance.now() - startTime, expiryTime: startTime + PROBING_PERIOD_MS };
        this.#probeResults.set(url, newResult);
        this.#openProbedSocket(generation, url, newResult);
      })
      .catch(() => {
        if (needsProbe || probe.signal.aborted) this.#handleInput({ type: "closed", generation });
        else this.#openSocket(generation, url);
      });
  }

  #listHandshakes(): SocketEntry[] {
    return [...this.#sockets.values()].filter(({ socket }) => socket.readyState === WebSocket.CONNECTING);
  }

  /**
   * A browser runs one WebSocket handshake per address at a time (RFC 6455, 4.1). One from an outage, or to a stalled node
   * behind the same proxy, would block the new one, so it is closed first. A page cannot see addresses, so other hosts are
   * suspected only if a handshake of `url` is overdue too.
   */
  #openProbedSocket(generation: number, url: string, { durationMs }: ProbeResult): void {
    const timeoutMs = Math.max(DIAL_TIMEOUT_MS, HANDSHAKE_ROUND_TRIP_COUNT * durationMs);
    const redialTimeoutMs = Math.max(UNPROBED_REDIAL_TIMEOUT_MS, HANDSHAKE_ROUND_TRIP_COUNT * durationMs);
    const [handshakes, now] = [this.#listHandshakes(), performance.now()];
    // The state machine may cancel each handshake of `url` before it reaches `timeoutMs`.
    const isBlocked = handshakes.some((handshake) => handshake.url === url && now - handshake.startTime >= timeoutMs / 2);
    for (const handshake of handshakes) {
      const ageMs = now - handshake.startTime;
      const isStalled = ageMs >= timeoutMs && (isBlocked || getHost(handshake.url) === getHost(url));
      const isFromOutage = handshake.isUnprobedRedial && ageMs >= redialTimeoutMs;
      if (isStalled || (isFromOutage && new URL(handshake.url).hostname === new URL(url).hostname)) handshake.socket.close();
    }
    this.#openSocket(generation, url);
  }

  #createSocket(url: string): WebSocket | undefined {
    try {
      return new WebSocket(url + PATH, SUBPROTOCOL);
    } catch (error) {
      if (this.#refusedUrls.has(url)) return undefined;
      this.#refusedUrls.add(url);
      this.#handleRefusedUrl(error);
      return undefined;
    }
  }

  #openSocket(generation: number, url: string, isUnprobedRedial = false): void {
    const socket = this.#createSocket(url);
    if (!socket) return this.#handleInput({ type: "closed", generation });
    socket.onopen = () => {
      this.#wasFirefoxOnline = isFirefox() && navigator.onLine;
      this.#probingStartTimes.delete(url);
      this.#probeResults.delete(url);
      this.#handleInput({ type: "opened", generation });
    };
    socket.onclose = () => this.#handleInput({ type: "closed", generation });
    socket.onmessage = ({ data }: MessageEvent<string>) =>
      this.#handleInput({ type: "received", generation, message: JSON.parse(data) as ServerMessage });
    this.#sockets.set(generation, { socket, url, startTime: performance.now(), isUnprobedRedial });
    this.#probingStartTimes.set(url, performance.now());
  }
}

function normalizeUrl(url: string): string {
  return url.replace(/\/$/, "");
}

function getHost(url: string): string | undefined {
  return url.split("/")[2];
}
