import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { measureGaps } from "../support/faults.js";
import { Fixture, waitForPairPlayback } from "../support/fixture.js";

/** The classroom's tokens name the region of these nodes. */
const HOME_NODES = ["node-0", "node-1"];

const fixture = Object.assign(new Fixture(), { devArguments: ["--nodes=4", "--regions=2", "--region-rtt=80ms"] });
before(() => fixture.start());
after(() => fixture.stop());

test("the same elements play in another region after both replicas of their room have stopped", async (context) => {
  const { cluster, room } = fixture;
  const pair = await fixture.joinPair();
  for (const participant of pair) await participant.waitForStandby();
  const { epoch } = await cluster.getRoom(room);
  const startTime = Date.now();
  await Promise.all(HOME_NODES.map((node) => cluster.runNodeAction(node, "pause")));
  for (const participant of pair) await participant.waitForEpochAfter(epoch);
  await waitForPairPlayback(pair);
  context.diagnostic(JSON.stringify(await measureGaps(pair, startTime)));
  for (const participant of pair) await participant.assertContinuity();
  assert.ok(!HOME_NODES.includes((await cluster.getRoom(room)).owner));
});
