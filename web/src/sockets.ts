/** Carries out the socket effects of the state machine. */

import { type ServerMessage, SIGNAL_PATH, SUBPROTOCOL } from "./protocol.js";
import type { Input, SocketEffect } from "./state/io.js";

/**
 * Browsers delay new WebSockets by seconds once many have failed, but not HTTP requests. For this long after
 * creating a WebSocket that did not open, a dial of that node therefore waits for any HTTP response first.
 * The period ends, because a content security policy may forbid that request.
 */
const PROBING_PERIOD_MS = 5000;
const PROBE_PATH = "/livez";

export class SocketDriver {
  readonly #handleInput: (input: Input) => void;
  readonly #probes = new Map<number, AbortController>();
  readonly #sockets = new Map<number, WebSocket>();
  readonly #probingEndTimes = new Map<string, number>();

  constructor(handleInput: (input: Input) => void) {
    this.#handleInput = handleInput;
  }

  applyEffect(effect: SocketEffect): void {
    const { generation } = effect;
    switch (effect.type) {
      case "dial":
        return this.#dialNode(generation, effect.url.replace(/\/$/, ""));
      case "send":
        return this.#sockets.get(generation)?.send(JSON.stringify(effect.message));
      case "close":
        this.#probes.get(generation)?.abort();
        this.#sockets.get(generation)?.close();
        this.#probes.delete(generation);
        this.#sockets.delete(generation);
    }
  }

  #dialNode(generation: number, url: string): void {
    if (performance.now() >= (this.#probingEndTimes.get(url) ?? 0)) return this.#openSocket(generation, url);
    const probe = new AbortController();
    this.#probes.set(generation, probe);
    fetch(url.replace(/^ws/, "http") + PROBE_PATH, {
      mode: "no-cors",
      cache: "no-store",
      credentials: "omit",
      signal: probe.signal,
    })
      .then(() => {
        if (!probe.signal.aborted) this.#openSocket(generation, url);
      })
      .catch(() => this.#handleInput({ type: "closed", generation }));
  }

  #openSocket(generation: number, url: string): void {
    const socket = new WebSocket(url + SIGNAL_PATH, SUBPROTOCOL);
    socket.onopen = () => {
      this.#probingEndTimes.delete(url);
      this.#handleInput({ type: "opened", generation });
    };
    socket.onclose = () => this.#handleInput({ type: "closed", generation });
    socket.onmessage = ({ data }: MessageEvent<string>) =>
      this.#handleInput({ type: "received", generation, message: JSON.parse(data) as ServerMessage });
    this.#sockets.set(generation, socket);
    this.#probingEndTimes.set(url, performance.now() + PROBING_PERIOD_MS);
  }
}
