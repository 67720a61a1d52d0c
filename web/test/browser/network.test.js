import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { measureGaps } from "../support/faults.js";
import { useFixture, waitForPairPlayback } from "../support/fixture.js";
import { assertRestoredInTime } from "../support/limits.js";

const OUTAGE_MS = 25_000;
/** Exceeds the 3 s of silence after which the owner marks a session as reconnecting. */
const THROTTLING_MS = 5000;

const fixture = useFixture();

test("the same elements play after the browser's address changes, on the same transport", async (context) => {
  const relay = await fixture.startRelay();
  const pair = await fixture.joinPair({ relay });
  await pair[1].waitForStandby();
  const startTime = Date.now();
  relay.changeAddress();
  await waitForPairPlayback(pair);
  for (const participant of pair) await participant.assertContinuity();
  assert.equal(await pair[1].countTransports(), 1);
  assertRestoredInTime(context, await measureGaps(pair, startTime));
});

test("the same elements play after an outage of 25 s", async (context) => {
  const relay = await fixture.startRelay();
  const pair = await fixture.joinPair({ relay });
  const startTime = Date.now();
  relay.isDown = true;
  await sleep(OUTAGE_MS);
  assert.equal((await pair[0].getRecord()).events.findLast(({ identity }) => identity === "student").presence, "reconnecting");
  assert.equal((await pair[1].getRecord()).states.at(-1), "reconnecting");
  relay.changeAddress();
  relay.isDown = false;
  const outageMs = Date.now() - startTime;
  await waitForPairPlayback(pair);
  for (const participant of pair) await participant.assertContinuity();
  assertRestoredInTime(context, await measureGaps(pair, startTime), outageMs);
});

test("media flows over ICE-TCP when UDP is blocked", async () => {
  const relay = await fixture.startRelay();
  relay.isTcpOnly = true;
  const [, student] = await fixture.joinPair({ relay });
  assert.equal((await student.waitForSelectedCandidate()).protocol, "tcp");
});

for (const wakeUpIntervalMs of [1000, 60_000]) {
  test(`timers that fire only every ${wakeUpIntervalMs} ms cause no reconnect`, async () => {
    const tutor = await fixture.joinRoom("tutor", { kinds: [] });
    const student = await fixture.joinRoom("student", { kinds: ["audio"] });
    await student.throttleTimers(wakeUpIntervalMs);
    await sleep(THROTTLING_MS);
    await tutor.waitForPlayback(1);
    const { states, attachments, events } = await student.getRecord();
    assert.deepEqual(
      { states, attachmentCount: attachments.length, events },
      { states: ["connected"], attachmentCount: 1, events: [] },
    );
  });
}
