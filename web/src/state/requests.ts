import { type Change, MAX_PENDING_REQUESTS, MAX_TRACKS_PER_PARTICIPANT, type Request, type TrackInfo } from "../protocol.js";

/** The requests without a final outcome, in id order. */
export class RequestQueue {
  #lastId = 0;
  readonly #pending: Request[] = [];

  addRequest(change: Change, appliedSequence: number): void {
    this.#pending.push({ ...change, id: ++this.#lastId, sequence: change.action === "unmute" ? appliedSequence : undefined });
  }

  removeRequest(request: Request): void {
    this.#pending.splice(this.#pending.indexOf(request), 1);
  }

  /**
   * Returns the requests whose outcomes the owner will still have if they are repeated. A leave waits for
   * all earlier outcomes, because they end with the session.
   */
  listSendable(): Request[] {
    const idLimit = (this.#pending[0]?.id ?? 0) + MAX_PENDING_REQUESTS;
    const endIndex = this.#pending.findIndex((request) => request.action === "leave" || request.id >= idLimit);
    return this.#pending.slice(0, endIndex < 0 ? undefined : Math.max(endIndex, 1));
  }

  /** Messages and attributes could exceed the size of a hello. They follow the welcome, as do the requests behind them. */
  listForHello(): Request[] {
    const sendable = this.listSendable();
    const endIndex = sendable.findIndex((request) => request.action === "send" || request.action === "set_attributes");
    return sendable.slice(0, endIndex < 0 ? undefined : endIndex);
  }

  /** Returns the tracks that a session with `committedTracks` will have if its sendable requests succeed. */
  predictTracks(committedTracks: readonly TrackInfo[]): TrackInfo[] {
    const tracks = new Map(committedTracks.map((track) => [track.id, track]));
    for (const request of this.listSendable()) {
      if (request.action === "publish") tracks.set(request.track.id, request.track);
      if (request.action === "unpublish") tracks.delete(request.track_id);
    }
    // The owner will reject the requests for the tracks beyond the limit.
    return [...tracks.values()].slice(0, MAX_TRACKS_PER_PARTICIPANT);
  }
}
