/* global application */

// Each test names the unspecified behavior of the browser on which it relies. journal/decisions/browser-ice.md lists them.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";

import { IS_FIREFOX } from "../support/browser.js";
import { DevCluster } from "../support/cluster.js";
import { Fixture, waitForPairPlayback } from "../support/fixture.js";
import { describeTransport, joinMovingPair, waitForCoverage } from "../support/moving.js";
import { waitUntil } from "../support/wait.js";

const NODE_FLAG = "--moving-transport";
/** More frames than a jitter buffer could still hold from the previous node. */
const MIN_FRAME_COUNT = 20;

const fixture = new Fixture();
before(() => fixture.start(NODE_FLAG));
after(() => fixture.stop());
// The metric of the coverage does not name its room, so each test has its own cluster.
afterEach(async () => {
  await fixture.resetRoom();
  const previous = fixture.cluster;
  [fixture.cluster] = await Promise.all([DevCluster.start(NODE_FLAG), previous.stop()]);
});

/** Applies `action` to the owner, and returns its name once `pair` plays under a later epoch. */
async function failOwner(pair, action) {
  const { owner, epoch } = await fixture.cluster.getRoom(fixture.room);
  await fixture.cluster.runNodeAction(owner, action);
  for (const participant of pair) await participant.waitForEpochAfter(epoch);
  await waitForPairPlayback(pair);
  return owner;
}

async function assertFirstTransports(pair) {
  for (const participant of pair) {
    await participant.assertContinuity();
    assert.equal(await participant.getSendingIndex(), 0);
  }
}

// The browser follows a nomination of a pair with a higher priority, and its SRTP follows the advance packets.
test("a crash moves the media while no message reaches the page", async () => {
  const relay = await fixture.startRelay();
  const pair = await joinMovingPair(fixture, { relay });
  await waitForCoverage(fixture);
  const start = await describeTransport(pair[1]);
  const releaseMessages = relay.holdNodeMessages();
  await fixture.cluster.runNodeAction((await fixture.cluster.getRoom(fixture.room)).owner, "kill");
  const moved = await waitUntil("another pair is selected", async () => {
    const current = await describeTransport(pair[1]);
    return current.nodePort !== start.nodePort && current;
  });
  await waitUntil(
    "video plays",
    async () => (await describeTransport(pair[1])).decodedFrameCount > moved.decodedFrameCount + MIN_FRAME_COUNT,
  );
  releaseMessages();
  await waitForPairPlayback(pair);
  await assertFirstTransports(pair);
});

// The higher NOMINATION outranks a woken owner. A publisher resends what a NACK names before the node has seen a gap.
test("a woken owner does not get the transports back, and a drain follows without a keyframe for every camera", async () => {
  const pair = await joinMovingPair(fixture);
  await waitForCoverage(fixture);
  const countKeyframes = async () =>
    (await Promise.all(pair.map(describeTransport))).reduce((sum, { decodedKeyframeCount }) => sum + decodedKeyframeCount, 0);
  const startCount = await countKeyframes();
  const owner = await failOwner(pair, "pause");
  const { nodePort } = await describeTransport(pair[0]);
  await fixture.cluster.runNodeAction(owner, "resume");
  await waitForCoverage(fixture);
  assert.equal((await describeTransport(pair[0])).nodePort, nodePort);
  await failOwner(pair, "restart");
  await assertFirstTransports(pair);
  // Two links need one for each camera and move. A stalled process can cause some too.
  assert.ok((await countKeyframes()) - startCount < 4);
});

if (!IS_FIREFOX) {
  // Chromium stays controlled if the node has made the first offer and the ICE restarts, and checks a candidate that comes later.
  test("a transport moves after a resume, an offer of the browser and the death of its first standby", async () => {
    const relay = await fixture.startRelay();
    const pair = await joinMovingPair(fixture, { relay });
    await fixture.cluster.runNodeAction(await waitForCoverage(fixture), "kill");
    relay.changeAddress();
    await waitForPairPlayback(pair);
    const start = await describeTransport(pair[1]);
    await pair[1].page.evaluate(async () => application.session.publish(await application.captureTrack("screen_audio")));
    await Promise.all([pair[0].waitForPlayback(3), waitForCoverage(fixture)]);
    const end = await describeTransport(pair[1]);
    assert.deepEqual([end.nodePort, end.iceRole], [start.nodePort, "controlled"]);
    // Chromium resets this counter when it recreates the encoder.
    assert.ok(end.keyframeRequestCount >= start.keyframeRequestCount);
    const { owner, epoch } = await fixture.cluster.getRoom(fixture.room);
    await fixture.cluster.runNodeAction(owner, "kill");
    for (const participant of pair) await participant.waitForEpochAfter(epoch);
    await Promise.all([pair[0].waitForPlayback(3), pair[1].waitForPlayback(2)]);
    await assertFirstTransports(pair);
  });

  test("a room with a browser that does not move uses its second links", async () => {
    const pair = await joinMovingPair(fixture, { movingTransport: false });
    for (const participant of pair) await participant.waitForStandby();
    await failOwner(pair, "kill");
    for (const participant of pair) {
      await participant.assertContinuity();
      assert.equal(await participant.countTransports(), 2);
    }
  });
}
