import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { useFixture, waitForPairPlayback } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

/** Exceeds the resume window plus the 3 s in which the owner notices a silence and its 3 s of grace. */
const SILENCE_MS = 10_000;

const fixture = useFixture("--resume-window=2s");

test("a page that a dialog blocks keeps its session and its connection while its media flows", async () => {
  const relay = await fixture.startRelay();
  const pair = [await fixture.joinRoom("tutor", { relay }), await fixture.joinRoom("student")];
  const [tutor, student] = pair;
  await waitForPairPlayback(pair);
  let hasReceivedError = false;
  relay.inspectMessage = (_, { error }) => void (hasReceivedError ||= error?.message === "no message for 3s");
  const opened = new Promise((resolve) => tutor.page.once("dialog", resolve));
  const answered = tutor.page.evaluate(() => confirm("End the exercise?"));
  const dialog = await opened;
  await sleep(SILENCE_MS);
  await student.assertContinuity().finally(() => dialog.accept());
  await answered;
  await waitForPairPlayback(pair);
  for (const participant of pair) await participant.assertContinuity();
  assert.equal(hasReceivedError, false, "the owner closed the connection");
});

test("a browser without signaling keeps its session while its media flows, and a moderator can mute it", async () => {
  const relay = await fixture.startRelay();
  const pair = await fixture.joinPair({ relay });
  const [tutor, student] = pair;
  relay.isSignalingDown = true;
  await sleep(SILENCE_MS);
  await tutor.assertContinuity();
  await tutor.waitForPlayback(2);

  await fixture.cluster.moderateRoom("mute", fixture.room, "student", "--kinds=audio");
  await waitUntil("audio packets stop while video plays", async () => {
    const { packetsReceived } = await tutor.getInboundStats("audio");
    await tutor.waitForPlayback(1);
    return (await tutor.getInboundStats("audio")).packetsReceived === packetsReceived;
  });

  relay.changeAddress();
  relay.isSignalingDown = false;
  await student.waitForEvent({ type: "moderator_muted" });
  await student.waitForPlayback(2);
  for (const participant of pair) await participant.assertContinuity();
  assert.equal((await student.getRecord()).endCode, undefined);
});
