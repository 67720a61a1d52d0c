/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { measureOwnerFault } from "../support/faults.js";
import { useFixture, waitForPairPlayback } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();
// A short pause could otherwise move the transports, which closes the second links.
fixture.joinOptions = { movingTransport: false };

/** Returns `field` of the audio statistics of `type`, for each connection of `participant` that is open. */
function listAudioCounts({ page }, type, field) {
  return page.evaluate(
    async (type, field) => {
      const connections = application.connections.filter(({ connectionState }) => connectionState === "connected");
      const reports = await Promise.all(connections.map((connection) => connection.getStats()));
      return reports.map(
        (report) => [...report.values()].find((stats) => stats.type === type && stats.kind === "audio")?.[field] ?? 0,
      );
    },
    type,
    field,
  );
}

const listSentCounts = (participant) => listAudioCounts(participant, "outbound-rtp", "packetsSent");
const listReceivedCounts = (participant) => listAudioCounts(participant, "inbound-rtp", "packetsReceived");

/** Returns once the tutor has sent 2 s of copies. */
async function joinHedgedPair(studentOptions) {
  const pair = [await fixture.joinRoom("tutor", { hedgedAudio: true }), await fixture.joinRoom("student", studentOptions)];
  await waitForPairPlayback(pair);
  for (const participant of pair) await participant.waitForStandby();
  await waitUntil("the tutor sends on both links", async () => (await listSentCounts(pair[0]))[1] > 100);
  return pair;
}

test("the standby forwards a browser's copies to another browser only while the owner is late", async () => {
  const [tutor, student] = await joinHedgedPair({ hedgedAudio: true });
  const { owner } = await fixture.cluster.getRoom(fixture.room);
  await Promise.all([fixture.cluster.runNodeAction(owner, "pause"), sleep(120)]);
  await fixture.cluster.runNodeAction(owner, "resume");
  await waitUntil("both links have delivered", async () => (await listReceivedCounts(student)).filter(Boolean).length === 2);
  await waitUntil("one link delivers", async () => {
    const previousCounts = await listReceivedCounts(student);
    await sleep(500);
    return (await listReceivedCounts(student)).filter((count, index) => count > previousCounts[index]).length === 1;
  });
  for (const participant of [tutor, student]) await participant.assertContinuity();
});

test("a browser without hedged audio gets no copy, and hears a hedging one after a crash", async () => {
  const pair = await joinHedgedPair({ hedgedAudio: false });
  assert.deepEqual([(await listReceivedCounts(pair[1]))[1], (await listSentCounts(pair[1]))[1]], [0, 0]);
  await measureOwnerFault(fixture, pair, "kill");
  for (const participant of pair) {
    await participant.waitForSound();
    await participant.assertContinuity();
  }
});

test("a mute stops the copies too", async () => {
  const [tutor] = await joinHedgedPair({ hedgedAudio: true });
  await tutor.page.evaluate(() => application.session.setMuted(application.localTracks.audio, true));
  await sleep(300);
  const mutedCounts = await listSentCounts(tutor);
  await sleep(500);
  assert.deepEqual(await listSentCounts(tutor), mutedCounts);
});
