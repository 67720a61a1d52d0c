import assert from "node:assert/strict";
import { test } from "node:test";

import { IS_FIREFOX } from "../support/browser.js";
import { startCoturn } from "../support/coturn.js";
import { measureGaps } from "../support/faults.js";
import { Fixture } from "../support/fixture.js";

const OUTAGE_MS = 5000;
/** Firefox reports the broken path only when its consent expires, after 30 s. */
const FIREFOX_TIMEOUT_MS = 60_000;

for (const protocol of ["tcp", "udp"]) {
  test(`media flows through coturn over ${protocol}, and again after coturn was stopped for 5 s`, async (context) => {
    const [fixture, coturn] = [new Fixture(), await startCoturn(context, protocol)];
    context.after(() => fixture.stop());
    await fixture.start(...coturn.nodeFlags);
    const pair = await fixture.joinPair({ iceTransportPolicy: "relay" });
    assert.equal((await pair[1].waitForSelectedCandidate()).candidateType, "relay");
    // A move of the room would give the student new transports, and hide that it does not repair its own.
    const { owner } = await fixture.cluster.getRoom(fixture.room);
    for (const node of await fixture.cluster.listNodeNames())
      if (node !== owner) await fixture.cluster.runNodeAction(node, "kill");
    const startTime = Date.now();
    await coturn.stopFor(OUTAGE_MS);
    await Promise.all(pair.map((participant) => participant.waitForPlayback(2, IS_FIREFOX ? FIREFOX_TIMEOUT_MS : undefined)));
    const { videoMs, audioMs } = await measureGaps(pair, startTime);
    context.diagnostic(`media played ${Math.max(videoMs, audioMs) - OUTAGE_MS} ms after coturn had returned`);
    for (const participant of pair) await participant.assertContinuity();
  });
}
