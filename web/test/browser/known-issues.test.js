// Each test passes only while its fault exists.

import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { joinWithDelayedAudio, MAX_SKEW_MS, measureSkewMs, waitForSynchronization } from "../support/synchronization.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

test("known issue: a move discards the delay with which video waits for late audio", async (context) => {
  const [, student] = await joinWithDelayedAudio(fixture);
  await waitForSynchronization(context, student, ["audio", "video"]);
  const { owner, epoch } = await fixture.cluster.getRoom(fixture.room);
  await fixture.cluster.runNodeAction(owner, "kill");
  await student.waitForEpochAfter(epoch);
  await student.waitForPlayback(2);
  await waitUntil("the skew returns", async () => (await measureSkewMs(student, ["audio", "video"])) > 2 * MAX_SKEW_MS);
});
