import assert from "node:assert/strict";
import { test } from "node:test";

import { Negotiator } from "../../dist/src/negotiator.js";
import { FakeEndpoint } from "../support/fake-endpoint.js";

const MICROPHONE = { id: "microphone", kind: "audio" };
const CAMERA = { id: "camera", kind: "video" };

const buildAnswer = (offerId) => ({ reply: { offer_id: offerId, outcome: "answered", sdp: "" } });

/** Returns a negotiator whose offer 1, of a microphone, has been answered. */
async function createStableNegotiator() {
  const negotiator = new Negotiator(new FakeEndpoint());
  await negotiator.setIntent([MICROPHONE]);
  await negotiator.receiveMessage(buildAnswer(1));
  return negotiator;
}

test("a repeated server offer gets the stored reply and rolls nothing back", async () => {
  const negotiator = await createStableNegotiator();
  const { message } = await negotiator.receiveMessage({ offer: { id: 1 } });
  await negotiator.setIntent([CAMERA]);
  const output = await negotiator.receiveMessage({ offer: { id: 1 } });
  assert.deepEqual([output.message, output.hasPendingOffer], [message, true]);
});

test("a resume repeats the last reply and the outstanding offer, and then restarts ICE", async () => {
  const negotiator = await createStableNegotiator();
  const { reply } = (await negotiator.receiveMessage({ offer: { id: 1 } })).message;
  const { offer } = (await negotiator.setIntent([CAMERA])).message;
  assert.deepEqual((await negotiator.resumeNegotiation()).message, { reply, offer });
  assert.equal((await negotiator.receiveMessage(buildAnswer(offer.id))).message.offer.sdp, "camera ice-restart");
});

test("an ICE restart is offered until it is answered", async () => {
  const negotiator = await createStableNegotiator();
  await negotiator.resumeNegotiation();
  assert.deepEqual((await negotiator.receiveMessage({ offer: { id: 1 } })).message.offer, {
    id: 3,
    sdp: "microphone ice-restart",
  });
  assert.equal((await negotiator.receiveMessage(buildAnswer(3))).message, undefined);
});

test("a transport without a section makes no offer after a resume", async () => {
  assert.equal((await new Negotiator(new FakeEndpoint()).resumeNegotiation()).message, undefined);
});

test("a rejected track is reported and left out of the next offer", async () => {
  const negotiator = new Negotiator(new FakeEndpoint());
  await negotiator.setIntent([MICROPHONE, CAMERA]);
  const output = await negotiator.receiveMessage({
    reply: { offer_id: 1, outcome: "rejected", track_ids: ["camera"], reason: "no SSRC" },
  });
  assert.deepEqual([output.rejection.track_ids, output.message.offer.sdp], [["camera"], "microphone"]);
});

test("operations that are requested together do not overlap", async () => {
  const negotiator = await createStableNegotiator();
  const outputs = await Promise.all([
    negotiator.setIntent([CAMERA]),
    negotiator.receiveMessage({ offer: { id: 1 } }),
    negotiator.setIntent([CAMERA]),
  ]);
  assert.deepEqual(
    outputs.map(({ message }) => message?.offer.id),
    [2, 3, undefined],
  );
});

test("a requested offer follows the outstanding one, once and without an ICE restart", async () => {
  const negotiator = await createStableNegotiator();
  await negotiator.setIntent([CAMERA]);
  assert.equal((await negotiator.requestOffer()).message, undefined);
  assert.deepEqual((await negotiator.receiveMessage(buildAnswer(2))).message.offer, { id: 3, sdp: "camera" });
  assert.equal((await negotiator.receiveMessage(buildAnswer(3))).message, undefined);
});
