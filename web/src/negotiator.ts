/** The polite side of one transport's offers and answers. It has no I/O or timers of its own. */

import type { Negotiation, Offer, OfferReply, TrackInfo } from "./protocol.js";

/** The SDP operations that a `Negotiator` needs. It never overlaps two calls. */
export interface SdpEndpoint {
  createOffer(tracks: readonly TrackInfo[], restartsIce: boolean): Promise<Omit<Offer, "id">>;
  applyAnswer(sdp: string): Promise<void>;
  /** Applies `offer` and returns the SDP of its answer. */
  answerOffer(offer: Offer): Promise<string>;
  rollBackOffer(): Promise<void>;
}

export interface NegotiationOutput {
  /** What to send to the node. */
  message?: Negotiation;
  /** The tracks that the node refused. They are not offered again. */
  rejection?: { track_ids: string[]; reason: string };
  hasPendingOffer: boolean;
}

interface PendingOffer {
  offer: Offer;
  tracks: readonly TrackInfo[];
  /** The value of `#requestedRestartCount` that the offer satisfies. */
  restartCount: number;
}

/** Runs its operations in the order of the calls. After one has failed, all fail and the transport must be discarded. */
export class Negotiator {
  readonly #endpoint: SdpEndpoint;
  readonly #rejectedTrackIds = new Set<string>();
  #lastOperation: Promise<unknown> = Promise.resolve();
  #intendedTracks: readonly TrackInfo[] = [];
  #negotiatedTracks: readonly TrackInfo[] = [];
  #requestedRestartCount = 0;
  #negotiatedRestartCount = 0;
  #isOfferRequested = false;
  #lastOfferId = 0;
  #queuedMessageCount = 0;
  #pending?: PendingOffer;
  #lastReply?: OfferReply;

  constructor(endpoint: SdpEndpoint) {
    this.#endpoint = endpoint;
  }

  /** True while a `receiveMessage` has no output. */
  get hasQueuedMessage(): boolean {
    return this.#queuedMessageCount > 0;
  }

  /** Sets the tracks to send. Changes merge into the next offer while one is outstanding. */
  setIntent(tracks: readonly TrackInfo[]): Promise<NegotiationOutput> {
    this.#intendedTracks = tracks;
    return this.#enqueueOperation(async () => this.#buildOutput(undefined, await this.#createOfferIfNeeded()));
  }

  /** Handles the reply, then the offer, and only then makes the next local offer, so that neither side can starve. */
  receiveMessage({ reply, offer }: Negotiation): Promise<NegotiationOutput> {
    this.#queuedMessageCount++;
    return this.#enqueueOperation(async () => {
      const rejection = reply && (await this.#receiveReply(reply));
      const ownReply = offer && (await this.#receiveOffer(offer));
      const ownOffer = await this.#createOfferIfNeeded();
      this.#queuedMessageCount--;
      return { ...this.#buildOutput(ownReply, ownOffer), rejection };
    });
  }

  /** Repeats the last reply and the outstanding offer for a new connection. `restartsIce` applies to the next offer. */
  resumeNegotiation(restartsIce = true): Promise<NegotiationOutput> {
    return this.#enqueueOperation(async () => {
      if (restartsIce) this.#requestedRestartCount++;
      return this.#buildOutput(this.#lastReply, this.#pending?.offer ?? (await this.#createOfferIfNeeded()));
    });
  }

  /** Asks the node to offer an ICE restart. Chromium would keep the controlling role after one of its own. */
  requestRemoteRestart(): Promise<NegotiationOutput> {
    return this.#enqueueOperation(() =>
      Promise.resolve({ message: { needs_restart: true }, hasPendingOffer: this.#pending !== undefined }),
    );
  }

  /** Makes an offer although nothing has changed, for an endpoint that needs a new remote description. */
  requestOffer(): Promise<NegotiationOutput> {
    return this.#enqueueOperation(async () => {
      this.#isOfferRequested = true;
      return this.#buildOutput(undefined, await this.#createOfferIfNeeded());
    });
  }

  #enqueueOperation(operation: () => Promise<NegotiationOutput>): Promise<NegotiationOutput> {
    const output = this.#lastOperation.then(operation);
    this.#lastOperation = output;
    return output;
  }

  #buildOutput(reply: OfferReply | undefined, offer: Offer | undefined): NegotiationOutput {
    return {
      message: (reply ?? offer) && { reply, offer },
      hasPendingOffer: this.#pending !== undefined,
    };
  }

  /** Ends the outstanding offer. It ignores a reply to an offer that has already ended. */
  async #receiveReply(reply: OfferReply): Promise<NegotiationOutput["rejection"]> {
    const pending = this.#pending;
    if (pending?.offer.id !== reply.offer_id) return undefined;
    if (reply.outcome === "answered") {
      await this.#endpoint.applyAnswer(reply.sdp);
      this.#pending = undefined;
      this.#negotiatedTracks = pending.tracks;
      this.#negotiatedRestartCount = pending.restartCount;
      return undefined;
    }
    await this.#rollBackOffer();
    if (reply.outcome === "collided") return undefined;
    for (const trackId of reply.track_ids) this.#rejectedTrackIds.add(trackId);
    return reply;
  }

  /** A repeated offer is not a collision: an outstanding local offer was made after its reply. */
  async #receiveOffer(offer: Offer): Promise<OfferReply> {
    if (this.#lastReply?.offer_id === offer.id) return this.#lastReply;
    if (this.#pending) await this.#rollBackOffer();
    this.#lastReply = { offer_id: offer.id, outcome: "answered", sdp: await this.#endpoint.answerOffer(offer) };
    return this.#lastReply;
  }

  /** Discards the description and keeps the intent, which a later offer carries. */
  #rollBackOffer(): Promise<void> {
    this.#pending = undefined;
    return this.#endpoint.rollBackOffer();
  }

  async #createOfferIfNeeded(): Promise<Offer | undefined> {
    const tracks = this.#intendedTracks.filter(({ id }) => !this.#rejectedTrackIds.has(id));
    const restartCount = this.#requestedRestartCount;
    const restartsIce = restartCount > this.#negotiatedRestartCount;
    // A transport without a section has no ICE session to restart, and nothing to offer again.
    const isForced = (restartsIce || this.#isOfferRequested) && (this.#lastOfferId > 0 || this.#lastReply !== undefined);
    if (this.#pending || (!isForced && haveSameTracks(tracks, this.#negotiatedTracks))) return undefined;
    this.#isOfferRequested = false;
    const offer = { id: ++this.#lastOfferId, ...(await this.#endpoint.createOffer(tracks, restartsIce)) };
    this.#pending = { offer, tracks, restartCount };
    return offer;
  }
}

function haveSameTracks(first: readonly TrackInfo[], second: readonly TrackInfo[]): boolean {
  return (
    first.length === second.length &&
    first.every(({ id, codec }) => second.some((track) => track.id === id && track.codec === codec))
  );
}
