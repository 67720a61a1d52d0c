import assert from "node:assert/strict";
import { test } from "node:test";

import { ReceiverChoice } from "../../dist/src/receiver-choice.js";

class FakeReceiver {
  track = { muted: true };
  #frameCount = 0;

  deliverFrame() {
    this.track.muted = false;
    this.#frameCount++;
  }

  getSynchronizationSources() {
    return this.#frameCount > 0 ? [{ rtpTimestamp: this.#frameCount }] : [];
  }
}

/** Returns a choice that has shown `previous`, and has preferred `next` since the time 0. */
function createSwitchedChoice() {
  const [choice, previous, next] = [new ReceiverChoice(), new FakeReceiver(), new FakeReceiver()];
  previous.deliverFrame();
  assert.equal(choice.chooseReceiver([previous, next], -10_000), previous);
  assert.equal(choice.chooseReceiver([next, previous], 0), next);
  return { choice, previous, next };
}

test("frames that were in flight on the previous link do not undo a switch", () => {
  const { choice, previous, next } = createSwitchedChoice();
  previous.deliverFrame();
  for (const now of [200, 600, 5000]) assert.equal(choice.chooseReceiver([next, previous], now), next);
});

test("the choice follows a publisher that switches late", () => {
  const { choice, previous, next } = createSwitchedChoice();
  previous.deliverFrame();
  assert.equal(choice.chooseReceiver([next, previous], 600), previous);
  assert.equal(choice.chooseReceiver([next, previous], 800), previous);
  next.deliverFrame();
  assert.equal(choice.chooseReceiver([next, previous], 1000), next);
});

test("a receiver that is no longer listed is not chosen", () => {
  const { choice, previous, next } = createSwitchedChoice();
  previous.deliverFrame();
  assert.equal(choice.chooseReceiver([next, previous], 600), previous);
  assert.equal(choice.chooseReceiver([next], 601), next);
  assert.equal(choice.chooseReceiver([], 602), undefined);
});
