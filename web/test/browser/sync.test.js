/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { joinWithDelayedAudio, MAX_SKEW_MS, measureSkewMs, waitForSynchronization } from "../support/synchronization.js";

const fixture = useFixture();

test("video waits for late audio, also after a takeover and a planned move", async (context) => {
  // The SDK carries the delay to the receivers of the second link. A moved transport keeps its receivers.
  const [, student] = await joinWithDelayedAudio(fixture, { movingTransport: false });
  await waitForSynchronization(context, student, ["audio", "video"]);
  for (const action of ["restart", "kill"]) {
    const { owner, epoch } = await fixture.cluster.getRoom(fixture.room);
    await fixture.cluster.runNodeAction(owner, action);
    await student.waitForEpochAfter(epoch);
    await student.waitForPlayback(2);
    const skewMs = await measureSkewMs(student, ["audio", "video"]);
    assert.equal(skewMs > 2 * MAX_SKEW_MS, false, `the ${action} discarded the delay: audio lags by ${skewMs} ms`);
    await waitForSynchronization(context, student, ["audio", "video"]);
  }
});

test("a screen share on reused sections is synchronized with its own audio", async (context) => {
  const [tutor, student] = await joinWithDelayedAudio(fixture);
  const listMids = (kinds) => Promise.all(kinds.map(async (kind) => (await student.getInboundStats(kind)).mid));
  const publishTrack = (kind) =>
    tutor.page.evaluate(async (kind) => application.session.publish(await application.captureTrack(kind)), kind);
  const cameraMids = await listMids(["audio", "video"]);
  await tutor.page.evaluate(() =>
    Promise.all(Object.values(application.localTracks).map((track) => application.session.unpublish(track))),
  );
  await student.waitForPlayback(0);
  for (const kind of ["screen_audio", "screen", "video"]) await publishTrack(kind);
  await student.waitForPlayback(3);
  assert.deepEqual(await listMids(["screen_audio", "screen"]), cameraMids);
  await waitForSynchronization(context, student, ["screen_audio", "screen"]);
});
