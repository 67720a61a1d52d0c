/* global application */

// Each test names the unspecified behavior of the browser on which it relies. journal/decisions/browser-ice.md lists them.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";

import { IS_FIREFOX } from "../support/browser.js";
import { DevCluster } from "../support/cluster.js";
import { Fixture, waitForPairPlayback } from "../support/fixture.js";
import { describeTransport, waitForCoverage } from "../support/moving.js";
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

const listSendingIndexes = (pair) => Promise.all(pair.map((participant) => participant.getSendingIndex()));

/** Returns the standby, and the connections that it can continue. A stall during the join may have replaced the first ones. */
async function joinCoveredPair(studentOptions) {
  const pair = await fixture.joinPair(studentOptions);
  return { pair, standby: await waitForCoverage(fixture), indexes: await listSendingIndexes(pair) };
}

async function assertSameTransports(pair, expectedIndexes) {
  for (const participant of pair) await participant.assertContinuity();
  assert.deepEqual(await listSendingIndexes(pair), expectedIndexes);
}

// The browser follows a nomination of a pair with a higher priority, and its SRTP follows the advance packets.
test("a crash moves the media while no message reaches the page", async () => {
  const relay = await fixture.startRelay();
  const { pair, indexes } = await joinCoveredPair({ relay });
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
  await assertSameTransports(pair, indexes);
});

// The higher NOMINATION outranks a woken owner. A publisher resends what a NACK names before the node has seen a gap.
test("a woken owner does not get the transports back, and a drain follows without a keyframe for every camera", async () => {
  const { pair, indexes } = await joinCoveredPair();
  const countKeyframes = async () =>
    (await Promise.all(pair.map(describeTransport))).reduce((sum, { decodedKeyframeCount }) => sum + decodedKeyframeCount, 0);
  const startCount = await countKeyframes();
  const owner = await failOwner(pair, "pause");
  const { nodePort } = await describeTransport(pair[0]);
  await fixture.cluster.runNodeAction(owner, "resume");
  await waitForCoverage(fixture);
  assert.equal((await describeTransport(pair[0])).nodePort, nodePort);
  await failOwner(pair, "restart");
  await assertSameTransports(pair, indexes);
  // Two links need one for each camera and move. A stalled process can cause some too.
  assert.ok((await countKeyframes()) - startCount < 4);
});

// The browser echoes a receiver reference time in its next RTCP report, unless its SRTCP replay window rejects the packet.
test("a page that a dialog blocks votes for the owner after the death of its standby", async () => {
  const { pair, standby, indexes } = await joinCoveredPair();
  const opened = new Promise((resolve) => pair[1].page.once("dialog", resolve));
  const answered = pair[1].page.evaluate(() => confirm("End the exercise?"));
  const dialog = await opened;
  await fixture.cluster.runNodeAction(standby, "kill");
  await waitUntil("the owner has reclaimed both transports", async () =>
    (await fixture.cluster.readNodeMetrics()).some((node) => node.rsfu_mirror_reclaims_total >= 2),
  ).finally(() => dialog.accept());
  await answered;
  await waitForPairPlayback(pair);
  await assertSameTransports(pair, indexes);
});

if (!IS_FIREFOX) {
  // Chromium selects the standby's pair when the owner's is silent.
  test("the standby relays the first transport of a page that loses the owner's packets, and the room stays", async () => {
    const relay = await fixture.startRelay();
    const { pair, standby, indexes } = await joinCoveredPair({ relay });
    const [{ epoch }, start] = [await fixture.cluster.getRoom(fixture.room), await describeTransport(pair[1])];
    const ownerPort = await relay.findNodePort(start.nodePort);
    relay.filterPacket = (sender, _, nodePort) => sender === "browser" || nodePort !== ownerPort;
    await waitUntil("the standby relays media", async () =>
      (await fixture.cluster.readNodeMetrics()).some(
        ({ name, rsfu_relay_packets_total: count }) => name === standby && count > 200,
      ),
    );
    await waitForPairPlayback(pair);
    await assertSameTransports(pair, indexes);
    assert.equal((await fixture.cluster.getRoom(fixture.room)).epoch, epoch);
  });

  // Chromium stays controlled if the node has made the first offer and the ICE restarts, and checks a candidate that comes later.
  test("a transport moves after a resume, an offer of the browser and the death of its first standby", async () => {
    const relay = await fixture.startRelay();
    const { pair, standby, indexes } = await joinCoveredPair({ relay });
    await fixture.cluster.runNodeAction(standby, "kill");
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
    await assertSameTransports(pair, indexes);
  });

  test("a room with a browser that does not move uses its second links", async () => {
    const pair = await fixture.joinPair({ movingTransport: false });
    for (const participant of pair) await participant.waitForStandby();
    await failOwner(pair, "kill");
    for (const participant of pair) {
      await participant.assertContinuity();
      assert.equal(await participant.countTransports(), 2);
    }
  });
}
