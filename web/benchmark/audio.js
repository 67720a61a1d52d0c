// Records what a listener's audio element plays while the owner of its room fails or stalls, with and without hedged
// audio. It needs the programs pulseaudio and parec.

/* global application */

import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { SOUND_ARGUMENT } from "../test/support/browser.js";
import { Fixture } from "../test/support/fixture.js";
import { analyzePlayback, SAMPLE_RATE } from "../test/support/tone-sequence.js";

/** Also lets a restarted node renew its lease for the 2 s that a takeover needs. */
const SETTLE_MS = 3000;
/** A recording covers these times before and after the start of the fault. */
const LEAD_MS = 1200;
const TAIL_MS = 2000;

async function stallOwner(cluster, owner, durationMs) {
  await Promise.all([cluster.runNodeAction(owner, "pause"), sleep(durationMs)]);
  await cluster.runNodeAction(owner, "resume");
}

/** Lets the listener's jitter buffer adapt to an owner that stalls every second. */
async function repeatStalls(cluster, owner, count) {
  for (let index = 0; index < count; index++) await Promise.all([stallOwner(cluster, owner, 60), sleep(1000)]);
}

/** `prepare` precedes the recording, and the action `repair` follows it. */
const FAULTS = {
  none: { inject: () => {} },
  kill: { inject: (cluster, owner) => cluster.runNodeAction(owner, "kill"), repair: "restart" },
  pause: { inject: (cluster, owner) => cluster.runNodeAction(owner, "pause"), repair: "resume" },
  restart: { inject: (cluster, owner) => cluster.runNodeAction(owner, "restart") },
  stall60: { inject: (cluster, owner) => stallOwner(cluster, owner, 60) },
  stall180: { inject: (cluster, owner) => stallOwner(cluster, owner, 180) },
  stalls: {
    prepare: (cluster, owner) => repeatStalls(cluster, owner, 8),
    inject: (cluster, owner) => repeatStalls(cluster, owner, 2),
  },
};

const options = {
  runs: { type: "string", default: "5" },
  rtt: { type: "string", default: "80" },
  faults: { type: "string", default: Object.keys(FAULTS).join() },
  hedged: { type: "string", default: "false,true" },
};
const { runs, rtt, faults, hedged } = parseArgs({ options }).values;
if (!/^[1-9]\d*$/.test(runs)) throw new RangeError(`--runs is "${runs}", expected a positive integer`);
if (!/^\d+$/.test(rtt)) throw new RangeError(`--rtt is "${rtt}", expected milliseconds`);
if (!faults.split(",").every((name) => name in FAULTS))
  throw new RangeError(`--faults is "${faults}", expected some of ${options.faults.default}`);
if (!/^(true|false)(,(true|false))?$/.test(hedged)) throw new RangeError(`--hedged is "${hedged}", expected true, false or both`);

async function joinPair(fixture, hedgedAudio) {
  const [pair, relays] = [[], []];
  for (const identity of ["tutor", "student"]) {
    const relay = await fixture.startRelay();
    relays.push(relay);
    relay.link.setConditions({ rttMs: Number(rtt) });
    pair.push(await fixture.joinRoom(identity, { relay, hedgedAudio, kinds: [] }));
  }
  await pair[0].page.evaluate(() => application.publishTones());
  await pair[1].waitForPlayback(1);
  for (const participant of pair) await participant.waitForStandby();
  return relays[0].link.uplink;
}

async function measureFault(fixture, { prepare, inject, repair }, hedgedAudio) {
  const uplink = await joinPair(fixture, hedgedAudio);
  const { owner } = await fixture.cluster.getRoom(fixture.room);
  await sleep(SETTLE_MS);
  await prepare?.(fixture.cluster, owner);
  const stopRecording = fixture.browser.speaker.startRecording(SAMPLE_RATE);
  const startBytes = uplink.deliveredBytes;
  await sleep(LEAD_MS);
  const uplinkKbps = Math.round((8 * (uplink.deliveredBytes - startBytes)) / LEAD_MS);
  const injected = inject(fixture.cluster, owner);
  await sleep(TAIL_MS);
  const samples = await stopRecording();
  await injected;
  if (repair) await fixture.cluster.runNodeAction(owner, repair);
  await fixture.resetRoom();
  return { ...analyzePlayback(samples), uplinkKbps };
}

function formatSamples(samples) {
  const sorted = samples.toSorted((first, second) => first - second);
  return `${sorted[sorted.length >> 1]} (${sorted[0]} to ${sorted.at(-1)})`.padEnd(20);
}

const resultsByCase = new Map();
const fixture = new Fixture([SOUND_ARGUMENT]);
try {
  await fixture.start();
  console.log(`${await fixture.browser.version()}, ${rtt} ms RTT. Median and range in ms`);
  for (let runIndex = 0; runIndex < Number(runs); runIndex++) {
    for (const name of faults.split(",")) {
      for (const isHedged of hedged.split(",").map((text) => text === "true")) {
        const label = isHedged ? `${name}, hedged` : name;
        resultsByCase.set(label, [...(resultsByCase.get(label) ?? []), await measureFault(fixture, FAULTS[name], isHedged)]);
      }
    }
  }
} finally {
  await fixture.stop();
}
console.log(
  ["Fault", "Longest gap", "Lost", "Played again", "Added delay", "Uplink, kbit/s"].map((title) => title.padEnd(20)).join(""),
);
for (const [label, results] of resultsByCase) {
  const columns = Object.keys(results[0]).map((field) => formatSamples(results.map((result) => result[field])));
  console.log(label.padEnd(20) + columns.join(""));
}
console.log(`Load average over 1 minute: ${loadavg()[0].toFixed(1)}`);
