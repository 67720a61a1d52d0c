/** Keeps the last known quality of each participant's connection. */

import type { Emit } from "./emitter.js";
import type { ParticipantQuality } from "./protocol.js";

/** `cause` is absent while the level is `good`. */
export type ConnectionQuality = Readonly<Omit<ParticipantQuality, "identity">>;

export interface QualityEvents {
  /** The identity may be this session's. Everyone starts as `good`, and a degraded participant that leaves returns to it. */
  qualityChanged: [identity: string, quality: ConnectionQuality];
}

const GOOD: ConnectionQuality = Object.freeze({ level: "good" });

export class QualityView {
  readonly #emit: Emit<QualityEvents>;
  #degraded = new Map<string, ConnectionQuality>();

  constructor(emit: Emit<QualityEvents>) {
    this.#emit = emit;
  }

  getQuality(identity: string): ConnectionQuality {
    return this.#degraded.get(identity) ?? GOOD;
  }

  setDegraded(entries: readonly ParticipantQuality[]): void {
    const previous = this.#degraded;
    this.#degraded = new Map(entries.map(({ identity, level, cause }) => [identity, { level, cause }]));
    for (const identity of new Set([...previous.keys(), ...this.#degraded.keys()])) {
      const [before, after] = [previous.get(identity) ?? GOOD, this.getQuality(identity)];
      if (before.level !== after.level || before.cause !== after.cause) this.#emit("qualityChanged", identity, after);
    }
  }
}
