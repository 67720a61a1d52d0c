import assert from "node:assert/strict";

/** An SdpEndpoint that enforces the signaling states of JSEP. Its SDP lists what an offer asks for. */
export class FakeEndpoint {
  #state = "stable";

  async createOffer(tracks, restartsIce) {
    this.#changeState("stable", "have-local-offer");
    return { sdp: [...tracks.map(({ id }) => id), ...(restartsIce ? ["ice-restart"] : [])].join(" ") };
  }

  async applyAnswer() {
    this.#changeState("have-local-offer", "stable");
  }

  async answerOffer(offer) {
    assert.equal(this.#state, "stable");
    return `answer to ${offer.id}`;
  }

  async rollBackOffer() {
    this.#changeState("have-local-offer", "stable");
  }

  #changeState(expectedState, nextState) {
    assert.equal(this.#state, expectedState);
    this.#state = nextState;
  }
}
