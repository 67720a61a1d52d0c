import { RsfuError } from "./error.js";
import type { Outcome } from "./protocol.js";

interface Call {
  resolve: (sequence: number) => void;
  reject: (error: RsfuError) => void;
}

/** The promises of the requests that have no final outcome. */
export class PendingCalls {
  #lastRequestId = 0;
  readonly #calls = new Map<number, Call>();

  /** Returns the promise of the session's next request, which resolves with the sequence of its event. */
  addCall(): Promise<number> {
    return new Promise((resolve, reject) => this.#calls.set(++this.#lastRequestId, { resolve, reject }));
  }

  completeCall({ request_id: requestId, sequence = 0, error }: Outcome): void {
    const call = this.#calls.get(requestId);
    this.#calls.delete(requestId);
    if (error) call?.reject(new RsfuError(error));
    else call?.resolve(sequence);
  }

  /** The next call is the first request of another session. */
  failAllCalls(cause: RsfuError): void {
    const error = new RsfuError({
      code: "outcome_unknown",
      message: `session ended before the outcome arrived (${cause.message})`,
    });
    for (const call of this.#calls.values()) call.reject(error);
    this.#calls.clear();
    this.#lastRequestId = 0;
  }
}
