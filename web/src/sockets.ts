/** Carries out the socket effects of the state machine. */

import { type ServerMessage, SIGNAL_PATH, SUBPROTOCOL } from "./protocol.js";
import type { Input, SocketEffect } from "./state/io.js";
import { DIAL_TIMEOUT_MS } from "./state/timers.js";

/**
 * Browsers delay new WebSockets by seconds once many have failed, but not HTTP requests. For this long after
 * creating a WebSocket that did not open, a dial of that node therefore waits for any HTTP response first.
 * The period ends, because a content security policy may forbid that request.
 */
const PROBING_PERIOD_MS = 5000;
const PROBE_PATH = "/livez";
/** DNS, TCP, TLS and the upgrade. A probe takes at least one. */
const HANDSHAKE_ROUND_TRIP_COUNT = 4;

export class SocketDriver {
  readonly #handleInput: (input: Input) => void;
  readonly #handleRefusedUrl: (error: unknown) => void;
  readonly #refusedUrls = new Set<string>();
  readonly #probes = new Map<number, AbortController>();
  readonly #sockets = new Map<number, { socket: WebSocket; url: string; startTime: number }>();
  readonly #probingEndTimes = new Map<string, number>();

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
    if (startTime >= (this.#probingEndTimes.get(url) ?? 0)) return this.#openSocket(generation, url);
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
        this.#closeStalledHandshakes(url, performance.now() - startTime);
        this.#openSocket(generation, url);
      })
      .catch(() => this.#handleInput({ type: "closed", generation }));
  }

  /** A browser runs one WebSocket handshake per address at a time (RFC 6455, 4.1), so one from an outage would block the next. */
  #closeStalledHandshakes(probedUrl: string, probeDurationMs: number): void {
    const timeoutMs = Math.max(DIAL_TIMEOUT_MS, HANDSHAKE_ROUND_TRIP_COUNT * probeDurationMs);
    for (const { socket, url, startTime } of this.#sockets.values()) {
      const isStalled = socket.readyState === WebSocket.CONNECTING && performance.now() - startTime >= timeoutMs;
      if (url === probedUrl && isStalled) socket.close();
    }
  }

  #createSocket(url: string): WebSocket | undefined {
    try {
      return new WebSocket(url + SIGNAL_PATH, SUBPROTOCOL);
    } catch (error) {
      if (this.#refusedUrls.has(url)) return undefined;
      this.#refusedUrls.add(url);
      this.#handleRefusedUrl(error);
      return undefined;
    }
  }

  #openSocket(generation: number, url: string): void {
    const socket = this.#createSocket(url);
    if (!socket) return this.#handleInput({ type: "closed", generation });
    socket.onopen = () => {
      this.#probingEndTimes.delete(url);
      this.#handleInput({ type: "opened", generation });
    };
    socket.onclose = () => this.#handleInput({ type: "closed", generation });
    socket.onmessage = ({ data }: MessageEvent<string>) =>
      this.#handleInput({ type: "received", generation, message: JSON.parse(data) as ServerMessage });
    this.#sockets.set(generation, { socket, url, startTime: performance.now() });
    this.#probingEndTimes.set(url, performance.now() + PROBING_PERIOD_MS);
  }
}

function normalizeUrl(url: string): string {
  return url.replace(/\/$/, "");
}
