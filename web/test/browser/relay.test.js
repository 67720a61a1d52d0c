import assert from "node:assert/strict";
import { test } from "node:test";

import { measureGaps } from "../support/faults.js";
import { useFixture, waitForPairPlayback } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

for (const blocksSignaling of [true, false]) {
  const path = blocksSignaling ? "signaling and media" : "media";
  test(`a page whose ${path} cannot reach the owner plays through another node, and the room stays`, async (context) => {
    const network = await fixture.startRelay();
    let ownerUrl, ownerPort;
    network.inspectMessage = (_, { epoch, welcome }) => void (ownerUrl ??= epoch && welcome?.node.url);
    network.filterPacket = (_, __, nodePort) => Boolean((ownerPort ??= nodePort));
    // moving-transport.test.js has the case in which the standby relays the first transport.
    const [tutor, student] = await fixture.joinPair({ relay: network, movingTransport: false });
    await student.waitForStandby();
    const { epoch } = await fixture.cluster.getRoom(fixture.room);

    const startTime = Date.now();
    network.filterPacket = (_, __, nodePort) => nodePort !== ownerPort;
    if (blocksSignaling) network.unreachableUrls.add(ownerUrl);
    await waitUntil("the student has a new transport", async () => (await student.countTransports()) > 1);
    await waitForPairPlayback([tutor, student]);
    context.diagnostic(JSON.stringify(await measureGaps([tutor, student], startTime)));
    for (const participant of [tutor, student]) await participant.assertContinuity();
    assert.equal((await fixture.cluster.getRoom(fixture.room)).epoch, epoch);
  });
}
