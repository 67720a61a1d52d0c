/** Runs the state machine on the page's clock, sockets and peer connections. */

import { MediaDriver, type MediaHost } from "./media.js";
import { SocketDriver } from "./sockets.js";
import { createClient, getNextTimeout, needsMediaAge, stepClient } from "./state/client.js";
import type { Input, SessionEffect } from "./state/io.js";
import type { Client, ClientConfig } from "./state/model.js";

export interface DriverHost extends Omit<MediaHost, "handleInput"> {
  handleEffect: (effect: SessionEffect) => void;
  /** Called before every step. */
  pollSources: () => void;
}

export class Driver {
  readonly media: MediaDriver;
  readonly #client: Client;
  readonly #host: DriverHost;
  readonly #sockets = new SocketDriver(
    (input) => this.queueInput(input),
    (error) => this.#handleRefusedUrl(error),
  );
  readonly #inputs: Input[] = [];
  readonly #listeners = new AbortController();
  #timer?: number;
  #isStarted = false;

  constructor(config: ClientConfig, host: DriverHost, iceTransportPolicy?: RTCIceTransportPolicy) {
    this.media = new MediaDriver({ ...host, handleInput: (input) => this.queueInput(input) }, iceTransportPolicy);
    this.#client = createClient(config, performance.now());
    this.#host = host;
  }

  /** Joins with `token`. The inputs that have been queued follow the join. */
  start(token: string): void {
    this.#client.config.join.token = token;
    this.#isStarted = true;
    const { signal } = this.#listeners;
    addEventListener("online", () => this.queueInput({ type: "networkChanged" }), { signal });
    // A tab that wakes up acts at once on what became due while its timers were throttled.
    document.addEventListener("visibilitychange", this.#runStep, { signal });
    queueMicrotask(this.#runStep);
  }

  /**
   * Steps in a microtask, so a listener of an effect may call it. Because every heartbeat causes a step,
   * pings stay on schedule in a background tab whose timers are throttled.
   */
  queueInput(input: Input): void {
    if (this.#inputs.push(input) === 1 && this.#isStarted) queueMicrotask(this.#runStep);
  }

  /** Only a join without any usable URL cannot succeed. A session has other nodes to dial. */
  #handleRefusedUrl(error: unknown): void {
    if (this.#client.config.urls.every((url) => this.#sockets.isUrlRefused(url))) this.#abortSession(error);
    else this.#host.handleError(error);
  }

  #abortSession(error: unknown): void {
    this.queueInput({ type: "abort", error: { code: "browser_error", message: String(error) } });
  }

  readonly #runStep = (): void => {
    try {
      this.#host.pollSources();
      this.media.pollMedia();
    } catch (error) {
      // The step must run, because it schedules the next one.
      this.#host.handleError(error);
    }
    const inputs = [...this.media.pollClosedPeers(), ...this.#inputs.splice(0)];
    const now = performance.now();
    if (needsMediaAge(this.#client, now)) inputs.push({ type: "mediaReceived", ageMs: this.media.getMediaAgeMs() });
    const effects = stepClient(this.#client, now, inputs);
    clearTimeout(this.#timer);
    for (const effect of effects) {
      try {
        if ("socket" in effect) this.#sockets.applyEffect(effect.socket);
        else if ("media" in effect) this.media.applyEffect(effect.media);
        else this.#host.handleEffect(effect.session);
      } catch (error) {
        this.#abortSession(error);
      }
    }
    if (this.#client.state === "ended") {
      this.#listeners.abort();
      this.media.closeSupersededPeer();
    } else {
      this.#timer = setTimeout(this.#runStep, Math.ceil(getNextTimeout(this.#client)));
    }
  };
}
