// Measures what a student sees and hears when the node of a lesson with 720p video fails, on two links and with the moving
// transport in turn. docs/performance.md has the cases.

import { mkdtemp, rm } from "node:fs/promises";
import { loadavg, tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Fixture } from "../test/support/fixture.js";
import { writeClip } from "./clip.js";
import { CLASS_SIZES, joinClassmates, joinMember, PAIR_SIZES } from "./members.js";
import { RsfuPlatform } from "./platforms.js";
import { measureLongestGap, summarizeFrames } from "./playback.js";

const WARM_UP_MS = 12_000;
/** Covers the restore, the next standby's links, and the second gap that a wrong bandwidth estimate would cause. */
const FAULT_PHASE_MS = 5000;
/** Lets the failed node return, and the room's clients link to the next standby. */
const RECOVERY_MS = 5000;
const AUDIO_PACKET_MS = 20;
const CLASSMATES_PER_PAGE = 4;
const MODES = { links: { movingTransport: false }, moving: { movingTransport: true } };

const { values: options } = parseArgs({
  options: {
    runs: { type: "string", default: "3" },
    classmates: { type: "string", default: "0" },
    "loss-percent": { type: "string", default: "0" },
    "rtt-ms": { type: "string", default: "80" },
    faults: { type: "string", default: "kill,pause,restart" },
    modes: { type: "string", default: "links,moving" },
  },
});
for (const name of ["runs", "classmates", "loss-percent", "rtt-ms"]) {
  if (!/^\d+$/.test(options[name])) throw new RangeError(`--${name} is "${options[name]}", expected a non-negative integer`);
}
const [faults, modes] = [options.faults.split(","), options.modes.split(",")];
if (!faults.every((fault) => ["none", "kill", "pause", "restart"].includes(fault)))
  throw new RangeError(`--faults is "${options.faults}", expected a list of none, kill, pause and restart`);
if (!modes.every((mode) => Object.hasOwn(MODES, mode)))
  throw new RangeError(`--modes is "${options.modes}", expected a list of links and moving`);

/** The tutor and the student are each behind a link with the round-trip time and, in both directions, the loss of the options. */
async function joinLesson(platform, mode) {
  const classmateCount = Number(options.classmates);
  const conditions = { kbps: 20_000, rttMs: Number(options["rtt-ms"]) };
  const tutor = await joinMember(platform, "tutor", conditions, { ...MODES[mode], sizes: { default: [160, 90] } });
  const publishers = [tutor];
  for (let index = 0; index < classmateCount; index += CLASSMATES_PER_PAGE)
    publishers.push(await joinClassmates(platform, Math.min(CLASSMATES_PER_PAGE, classmateCount - index), MODES[mode], index));
  const sizes = classmateCount > 0 ? { ...CLASS_SIZES, "tutor video": PAIR_SIZES.default } : PAIR_SIZES;
  const student = await joinMember(platform, "student", conditions, { ...MODES[mode], sizes });
  await sleep(WARM_UP_MS);
  for (const { relay } of [tutor, student]) relay.filterPacket = () => 100 * Math.random() >= Number(options["loss-percent"]);
  return { student, publishers };
}

async function countKeyframes(publishers) {
  const totals = await Promise.all(publishers.map((publisher) => publisher.sumStatistics()));
  return totals.reduce((sum, { keyframeCount }) => sum + keyframeCount, 0);
}

async function measureFault({ cluster, room }, { student, publishers }, fault) {
  const { owner } = await cluster.getRoom(room);
  const [start, startKeyframeCount] = [await student.sumStatistics(), await countKeyframes(publishers)];
  const startReceiverId = (await student.describePlayers())["tutor video"].stats?.trackIdentifier;
  const startTime = Date.now();
  const action = fault !== "none" && cluster.runNodeAction(owner, fault);
  await sleep(FAULT_PHASE_MS);
  const endTime = Date.now();
  const [end, keyframeCount] = [await student.sumStatistics(), await countKeyframes(publishers)];
  const players = await student.describePlayers();
  await action;
  if (fault === "kill" || fault === "pause") await cluster.runNodeAction(owner, fault === "pause" ? "resume" : "restart");
  const { frames, stats } = players["tutor video"];
  const classmateGapsMs = Object.keys(players)
    .filter((name) => name.startsWith("classmate"))
    .map((name) => measureLongestGap(players[name].frames, startTime, endTime));
  const { medianHeight, framesPerSecond } = summarizeFrames(frames, startTime - 2000, startTime);
  return {
    gapMs: measureLongestGap(frames, startTime, endTime),
    ...(classmateGapsMs.length > 0 && { classmateGapMs: Math.max(...classmateGapsMs) }),
    keyframes: keyframeCount - startKeyframeCount,
    // The two reports can each fall on either side of a packet.
    lostAudioMs:
      Math.round((end.time - start.time) / AUDIO_PACKET_MS - (end.audioPacketCount - start.audioPacketCount)) * AUDIO_PACKET_MS,
    newLinks: Number(stats?.trackIdentifier !== startReceiverId),
    heightBefore: medianHeight,
    heightAfter: summarizeFrames(frames, startTime, endTime).medianHeight,
    framesPerSecondBefore: framesPerSecond,
  };
}

function printSummary(name, results) {
  const describeField = (field) => {
    const values = results.map((result) => result[field]).sort((first, second) => first - second);
    return `${field} ${values.join(" ")}`;
  };
  const fields = ["gapMs", "classmateGapMs", "keyframes", "lostAudioMs", "newLinks", "heightBefore", "heightAfter"];
  console.log(`${name}: ${fields.flatMap((field) => (field in results[0] ? describeField(field) : [])).join(", ")}`);
}

const directory = await mkdtemp(join(tmpdir(), "rsfu-failover-"));
const clipPath = join(directory, "clip.y4m");
const fixture = new Fixture([`--use-file-for-fake-video-capture=${clipPath}`]);
const resultsByCase = new Map(faults.flatMap((fault) => modes.map((mode) => [`${fault} ${mode}`, []])));
try {
  await writeClip(clipPath);
  await fixture.start(...(modes.includes("moving") ? ["--moving-transport"] : []));
  console.log(await fixture.browser.version());
  for (let runIndex = 0; runIndex < Number(options.runs); runIndex++) {
    for (const mode of modes) {
      const lesson = await joinLesson(new RsfuPlatform(fixture), mode);
      for (const fault of faults) {
        await sleep(RECOVERY_MS + 1000 * Math.random());
        const result = await measureFault(fixture, lesson, fault);
        resultsByCase.get(`${fault} ${mode}`).push(result);
        console.log(fault, mode, JSON.stringify({ ...result, loadAverage: Math.round(loadavg()[0]) }));
      }
      await fixture.resetRoom();
    }
  }
} finally {
  await Promise.all([fixture.stop(), rm(directory, { recursive: true })]);
}
console.log("All values, in ascending order:");
for (const [name, results] of resultsByCase) if (results.length > 0) printSummary(name, results);
