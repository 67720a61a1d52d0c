/* global application */

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";

const COLLISION_COUNT = 200;
const COLLISIONS_PER_ICE_RESTART = 10;
const COLLISIONS_PER_PLAYBACK_CHECK = 25;
const NODE_RESTART_COUNT = 6;
const MESSAGE_TIMEOUT_MS = 30_000;

// The default rate limit would only stretch the test.
const fixture = useFixture("--change-rate=10000", "--moving-transport");
fixture.joinOptions = { movingTransport: false };

/** Holds a browser's offer to the owner in its relay until that node has made an offer too. */
class Collider {
  /** The ICE username fragments of the offers that the node answered. */
  #answeredUfrags = new Set();
  #ufragsByOfferId = new Map();
  #messages = new EventEmitter();
  #provokeServerOffer;
  #ownerUrl;
  collisionCount = 0;
  iceRestartCollisionCount = 0;

  inspectMessage = async (sender, { epoch, welcome, negotiation: { reply, offer } = {} }, nodeUrl) => {
    if (welcome && epoch) this.#ownerUrl = nodeUrl;
    if (nodeUrl !== this.#ownerUrl) return;
    if (sender === "node") {
      if (reply) this.#recordReply(reply);
      if (offer) this.#messages.emit("offer");
    } else if (offer) {
      this.#ufragsByOfferId.set(offer.id, offer.sdp.match(/a=ice-ufrag:(\S+)/)[1]);
      const provokeServerOffer = this.#provokeServerOffer;
      this.#provokeServerOffer = undefined;
      if (provokeServerOffer) await Promise.all([this.#waitForMessage("offer"), provokeServerOffer()]);
    }
  };

  /** Resolves when the browser's next offer after the collision is answered. */
  async forceCollision(provokeBrowserOffer, provokeServerOffer) {
    this.#provokeServerOffer = provokeServerOffer;
    await Promise.all([this.#waitForMessage("answered"), provokeBrowserOffer()]);
  }

  #waitForMessage(name) {
    return once(this.#messages, name, { signal: AbortSignal.timeout(MESSAGE_TIMEOUT_MS) });
  }

  #recordReply({ offer_id: offerId, outcome }) {
    const ufrag = this.#ufragsByOfferId.get(offerId);
    // A resume repeats the last reply.
    if (!this.#ufragsByOfferId.delete(offerId)) return;
    if (outcome === "answered") this.#answeredUfrags.add(ufrag);
    // The first offers of a transport can cross without being forced to.
    if (outcome === "collided" && this.#answeredUfrags.size > 0) {
      this.collisionCount++;
      if (!this.#answeredUfrags.has(ufrag)) this.iceRestartCollisionCount++;
    }
    this.#messages.emit(outcome);
  }
}

const toggleScreen = (participant) => participant.page.evaluate(() => application.toggleScreen());
const countLocalTracks = (participant) =>
  participant.page.evaluate(() => Object.values(application.localTracks).filter(Boolean).length);

/** Reports a network change once the last answer has arrived, so that the first offer after the resume is the restart. */
async function restartIce({ page }) {
  await page.waitForFunction(() => application.connections.every(({ signalingState }) => signalingState !== "have-local-offer"));
  await page.evaluate(() => dispatchEvent(new Event("online")));
}

test(`${COLLISION_COUNT} forced collisions, some crossing an ICE restart, settle on one transport`, async (context) => {
  const collider = new Collider();
  const relay = await fixture.startRelay();
  relay.inspectMessage = collider.inspectMessage;
  const [tutor, student] = await fixture.joinPair({ relay });

  for (let count = 1; count <= COLLISION_COUNT; count++) {
    const provokeBrowserOffer = count % COLLISIONS_PER_ICE_RESTART === 0 ? restartIce : toggleScreen;
    await collider.forceCollision(
      () => provokeBrowserOffer(student),
      () => toggleScreen(tutor),
    );
    assert.ok(collider.collisionCount >= count, `only ${collider.collisionCount} of ${count} offers collided`);
    if (count % COLLISIONS_PER_PLAYBACK_CHECK === 0) {
      await Promise.all([
        tutor.waitForPlayback(await countLocalTracks(student)),
        student.waitForPlayback(await countLocalTracks(tutor)),
      ]);
    }
  }

  context.diagnostic(`${collider.collisionCount} collisions, ${collider.iceRestartCollisionCount} with an ICE restart`);
  assert.ok(collider.iceRestartCollisionCount >= COLLISION_COUNT / COLLISIONS_PER_ICE_RESTART);
  for (const participant of [tutor, student]) {
    assert.equal(await participant.countTransports(), 1);
    assert.deepEqual([...participant.page.errors, ...(await participant.getRecord()).warnings], []);
  }
});

// On a moving transport, the node offers every ICE restart.
test(`${NODE_RESTART_COUNT} ICE restarts of the node that cross an offer of the browser settle on one transport`, async () => {
  const relay = await fixture.startRelay();
  const [seenUfrags, messages] = [new Set(), new EventEmitter()];
  const waitForMessage = (name) => once(messages, name, { signal: AbortSignal.timeout(MESSAGE_TIMEOUT_MS) });
  let provokeBrowserOffer;
  relay.inspectMessage = async (sender, { negotiation: { reply, offer } = {} }) => {
    if (sender === "node" && reply) messages.emit(reply.outcome);
    if (sender === "browser" && offer) messages.emit("offer");
    const ufrag = sender === "node" && offer?.sdp.match(/a=ice-ufrag:(\S+)/)[1];
    if (!ufrag || seenUfrags.has(ufrag)) return;
    seenUfrags.add(ufrag);
    // A stall can cause a further restart, which must not change the tracks again.
    const provokeOffer = provokeBrowserOffer;
    provokeBrowserOffer = undefined;
    if (provokeOffer) await Promise.all([waitForMessage("offer"), provokeOffer()]);
  };
  const [tutor, student] = await fixture.joinPair({ relay, movingTransport: true, standby: false });
  for (let count = 0; count < NODE_RESTART_COUNT; count++) {
    // The outcome of the change is queued behind the held offer.
    provokeBrowserOffer = () => student.page.evaluate(() => void application.toggleScreen());
    await Promise.all([waitForMessage("collided"), restartIce(student)]);
    await Promise.all([tutor.waitForPlayback(await countLocalTracks(student)), student.waitForPlayback(2)]);
  }
  for (const participant of [tutor, student]) {
    assert.equal(await participant.countTransports(), 1);
    assert.deepEqual([...participant.page.errors, ...(await participant.getRecord()).warnings], []);
  }
});
