/** Carries out the socket effects of the state machine. */

import { type ServerMessage, SIGNAL_PATH, SUBPROTOCOL } from "./protocol.js";
import type { Input, SocketEffect } from "./state/io.js";

export class SocketDriver {
  readonly #handleInput: (input: Input) => void;
  readonly #sockets = new Map<number, WebSocket>();

  constructor(handleInput: (input: Input) => void) {
    this.#handleInput = handleInput;
  }

  applyEffect(effect: SocketEffect): void {
    const { generation } = effect;
    const socket = this.#sockets.get(generation);
    switch (effect.type) {
      case "dial":
        return this.#dialNode(generation, effect.url);
      case "send":
        return socket?.send(JSON.stringify(effect.message));
      case "close":
        this.#sockets.delete(generation);
        return socket?.close();
    }
  }

  #dialNode(generation: number, url: string): void {
    const socket = new WebSocket(url.replace(/\/$/, "") + SIGNAL_PATH, SUBPROTOCOL);
    socket.onopen = () => this.#handleInput({ type: "opened", generation });
    socket.onclose = () => this.#handleInput({ type: "closed", generation });
    socket.onmessage = ({ data }: MessageEvent<string>) =>
      this.#handleInput({ type: "received", generation, message: JSON.parse(data) as ServerMessage });
    this.#sockets.set(generation, socket);
  }
}
