import assert from "node:assert/strict";
import { test } from "node:test";

import { measureOwnerFault } from "../support/faults.js";
import { useFixture, waitForPairPlayback } from "../support/fixture.js";
import { assertRestoredInTime } from "../support/limits.js";

const fixture = useFixture();

for (const action of ["kill", "pause", "restart"]) {
  test(`the same elements play after a ${action} of the owner, with and without a standby`, async (context) => {
    const pair = await fixture.joinPair({ standby: false });
    await pair[0].waitForStandby();
    const gaps = await measureOwnerFault(fixture, pair, action);
    await waitForPairPlayback(pair);
    for (const participant of pair) {
      await participant.assertContinuity();
      if (action === "restart") assert.deepEqual((await participant.getRecord()).states, ["connected"]);
    }
    assertRestoredInTime(context, gaps);
  });
}

test("a page reload shows others a replaced session and no left event", async () => {
  const [tutor, student] = await fixture.joinPair();
  await student.page.reload();
  await student.loadApplication();
  await student.join(await fixture.cluster.fetchCredentials(fixture.room, "student"));
  await tutor.waitForEvent({ type: "replaced", identity: "student" });
  await waitForPairPlayback([tutor, student]);
  const eventTypes = (await tutor.getRecord()).events.map(({ type }) => type).filter((type) => type !== "presence");
  assert.deepEqual(eventTypes, ["joined", "replaced"]);
});
