// Measures the longest gap between two displayed video frames while the owner of a two-person room fails, and the
// time until a 720p camera has its resolution again.

import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { IS_FIREFOX } from "../test/support/browser.js";
import { measureGaps, measureOwnerFault, measureResolutionRestore } from "../test/support/faults.js";
import { Fixture } from "../test/support/fixture.js";

/** Also lets a restarted node renew its lease for the 2 s that a takeover needs. */
const BASELINE_MS = 3000;

const options = { runs: { type: "string", default: "10" }, cold: { type: "boolean", default: false } };
const { runs, cold: isCold } = parseArgs({ options }).values;
if (!/^[1-9]\d*$/.test(runs)) throw new RangeError(`--runs is "${runs}", expected a positive integer`);

const gapsByFault = { none: [], kill: [], pause: [], restart: [] };
const resolutionRestoresMs = [];

async function measureRun(fixture, action) {
  const pair = [await fixture.joinRoom("tutor", { standby: !isCold }), await fixture.joinRoom("student", { standby: !isCold })];
  for (const participant of pair) {
    await participant.waitForPlayback(2);
    if (!isCold) await participant.waitForStandby();
  }
  const startTime = Date.now();
  await sleep(BASELINE_MS);
  gapsByFault.none.push(await measureGaps(pair, startTime));
  gapsByFault[action].push(await measureOwnerFault(fixture, pair, action));
  await fixture.resetRoom();
}

function printSamples(name, samples) {
  const sorted = samples.toSorted((first, second) => first - second);
  console.log(`  ${name.padEnd(8)} median ${sorted[sorted.length >> 1]} ms, maximum ${sorted.at(-1)} ms (${sorted.join(" ")})`);
}

function printSeries(title, field) {
  console.log(title);
  for (const [fault, samples] of Object.entries(gapsByFault))
    printSamples(
      fault,
      samples.map((gaps) => gaps[field]),
    );
}

const fixture = new Fixture();
try {
  await fixture.start();
  console.log(`${await fixture.browser.version()}, 30 frames/s, the worse of both directions`);
  for (let runIndex = 0; runIndex < Number(runs); runIndex++) {
    for (const action of ["kill", "pause", "restart"]) await measureRun(fixture, action);
    if (isCold || IS_FIREFOX) continue;
    await sleep(BASELINE_MS);
    resolutionRestoresMs.push(await measureResolutionRestore(fixture, "kill"));
    await fixture.resetRoom();
  }
} finally {
  await fixture.stop();
}
printSeries("Gap between two frame callbacks", "videoMs");
printSeries("The same without the frames presented in between", "videoFreezeMs");
if (resolutionRestoresMs.length > 0) {
  console.log("From the fault to the first 720p frame through the next node");
  printSamples("kill", resolutionRestoresMs);
}
console.log(
  `Load average over 1, 5 and 15 minutes: ${loadavg()
    .map((load) => load.toFixed(1))
    .join(", ")}`,
);
