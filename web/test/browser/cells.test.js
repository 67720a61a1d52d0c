import { after, before, test } from "node:test";

import { Fixture, waitForPairPlayback } from "../support/fixture.js";

const fixture = Object.assign(new Fixture(), { devArguments: ["--nodes=6", "--cells=3", "--store-members=3"] });
before(() => fixture.start());
after(() => fixture.stop());

test("pages with the URLs of three cells meet in one room, and survive a crash of its owner", async () => {
  const { cluster, room } = fixture;
  const pair = await fixture.joinPair();
  const { epoch, owner } = await cluster.getRoom(room);
  await cluster.runNodeAction(owner, "kill");
  for (const participant of pair) await participant.waitForEpochAfter(epoch);
  await waitForPairPlayback(pair);
  for (const participant of pair) await participant.assertContinuity();
});
