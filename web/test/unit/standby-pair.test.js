import assert from "node:assert/strict";
import { test } from "node:test";

import { StandbyPair } from "../../dist/src/standby-pair.js";

const [OWNER, STANDBY] = ["192.0.2.1 5000", "2001:db8::2 5000"];
const REPORT = { candidates: ["[2001:db8::2]:5000"], isChecked: false };

function buildDescription(ufrag, address = OWNER, sessionLines = []) {
  const candidates = [
    `a=candidate:1 1 udp 2130706431 ${address} typ host`,
    `a=candidate:2 1 tcp 1526726655 ${address} typ host tcptype passive`,
  ];
  return [...sessionLines, `a=ice-ufrag:${ufrag}`, "m=audio 9", ...candidates, "a=end-of-candidates", ""].join("\r\n");
}

/** Returns the priority of each UDP candidate in `text`, by address. */
function readPriorities(text) {
  return Object.fromEntries(
    [...text.matchAll(/ udp (\d+) (\S+ \d+)/g)].map(([, priority, address]) => [address, Number(priority)]),
  );
}

function listRestartTimes(pair, startTime, endTime, selectedPriority) {
  const times = [];
  for (let now = startTime; now <= endTime; now += 1000) if (pair.pollAction(now, selectedPriority).needsRestart) times.push(now);
  return times;
}

test("the description of an ICE-lite node stays as it is", () => {
  const [pair, sdp] = [new StandbyPair(true), buildDescription("first", OWNER, ["a=ice-lite"])];
  assert.deepEqual([pair.rewriteDescription(sdp), pair.isControlled], [sdp, false]);
});

test("Chromium gets the standby above the active node, once it has selected that node", () => {
  const pair = new StandbyPair(true);
  const first = readPriorities(pair.rewriteDescription(buildDescription("first")))[OWNER];
  pair.setStandby(REPORT);
  const standby = readPriorities(pair.pollAction(0, first).addedCandidates.join())[STANDBY];
  assert.deepEqual(readPriorities(pair.rewriteDescription(buildDescription("first"))), {});

  const restarted = readPriorities(pair.rewriteDescription(buildDescription("second")));
  assert.deepEqual(Object.keys(restarted), [OWNER]);
  assert.deepEqual(pair.pollAction(100, standby), {});
  const nextStandby = readPriorities(pair.pollAction(200, restarted[OWNER]).addedCandidates.join())[STANDBY];
  assert.ok(first < standby && standby < restarted[OWNER] && restarted[OWNER] < nextStandby);
});

test("Chromium restarts ICE for a standby at the address of a previous node", () => {
  const pair = new StandbyPair(true);
  const owner = readPriorities(pair.rewriteDescription(buildDescription("first")))[OWNER];
  pair.setStandby(REPORT);
  const standby = readPriorities(pair.pollAction(0, owner).addedCandidates.join())[STANDBY];
  pair.promoteStandby();
  assert.deepEqual(listRestartTimes(pair, 0, 60_000, standby), []);
  pair.setStandby({ candidates: ["192.0.2.1:5000"], isChecked: false });
  assert.deepEqual(pair.pollAction(61_000, standby), { needsRestart: true });
});

test("Chromium restarts ICE to leave a standby that it has selected by itself", () => {
  const pair = new StandbyPair(true);
  const owner = readPriorities(pair.rewriteDescription(buildDescription("first")))[OWNER];
  pair.setStandby({ ...REPORT, isChecked: true });
  const standby = readPriorities(pair.pollAction(0, owner).addedCandidates.join())[STANDBY];
  assert.deepEqual(listRestartTimes(pair, 0, 9000, owner), []);
  assert.deepEqual(listRestartTimes(pair, 10_000, 15_000, standby), [14_000]);
});

test("Firefox gets the standby with an ICE restart, which it repeats with backoff while the standby has no path", () => {
  const pair = new StandbyPair(false);
  pair.rewriteDescription(buildDescription("first"));
  pair.setStandby(REPORT);
  assert.deepEqual(pair.pollAction(0), { needsRestart: true });
  const sdp = pair.rewriteDescription(buildDescription("second"));
  assert.ok(readPriorities(sdp)[STANDBY] > readPriorities(sdp)[OWNER] && sdp.endsWith("a=end-of-candidates\r\n"));
  assert.deepEqual(Object.keys(readPriorities(sdp)), [STANDBY, OWNER]);
  assert.deepEqual(listRestartTimes(pair, 0, 60_000), [4000, 12_000, 28_000, 60_000]);
  pair.setStandby({ ...REPORT, isChecked: true });
  assert.deepEqual(listRestartTimes(pair, 61_000, 600_000), []);
});
