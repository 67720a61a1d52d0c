// Each test passes only while its fault exists.

/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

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

test("known issue: a transferred canvas that was drawn before its capture is sent only after its next drawing", async () => {
  const options = { kinds: [], standby: false };
  const [tutor, student] = [await fixture.joinRoom("tutor", options), await fixture.joinRoom("student", options)];
  const context = await tutor.page.evaluateHandle(async () => {
    const { LocalTrack } = await import("@wovenleaf/rsfu");
    const canvas = document.body.appendChild(document.createElement("canvas"));
    const context = canvas.transferControlToOffscreen().getContext("2d");
    context.fillRect(0, 0, 100, 100);
    for (let count = 0; count < 30; count++) await new Promise(requestAnimationFrame);
    await application.session.publish(new LocalTrack(canvas.captureStream().getTracks()[0], { kind: "screen" }));
    return context;
  });
  await student.waitForEvent({ type: "published" });
  const hasFrame = async () => (await student.getInboundStats("screen")).framesDecoded > 0;
  await sleep(2000);
  assert.equal(await hasFrame(), false);
  await context.evaluate((context) => context.fillRect(0, 0, 100, 100));
  await waitUntil("the slide is decoded", hasFrame);
});
