// Measures what a student sees and hears of a lesson with 720p video, on emulated links. docs/performance.md has the cases.

import { randomUUID } from "node:crypto";
import { mkdtemp, rm } from "node:fs/promises";
import { loadavg, tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Fixture } from "../test/support/fixture.js";
import { writeClip } from "./clip.js";
import { CLASS_SIZES, joinClassmates, joinMember, PAIR_SIZES, TILE } from "./members.js";
import { LiveKitPlatform, readCpuTimeMs, RsfuPlatform } from "./platforms.js";
import { computeAudioLossPercent, getMedian, measureRestore, summarizeFrames } from "./playback.js";

const WARM_UP_MS = 15_000;
const IDLE_MS = 5000;
const SWITCH_PHASE_MS = 20_000;

/** Returns a function that gives the CPU time of each role since this call, in percent of one core. */
async function startCpuMeter(platform) {
  const roles = Object.entries(await platform.listProcesses());
  const readTimesMs = () => Promise.all(roles.map(([, processIds]) => readCpuTimeMs(processIds)));
  const [startTimesMs, startTime] = [await readTimesMs(), Date.now()];
  return async () => {
    const computePercent = (timeMs, index) =>
      Number(((100 * (timeMs - startTimesMs[index])) / (Date.now() - startTime)).toFixed(1));
    return Object.fromEntries((await readTimesMs()).map((timeMs, index) => [roles[index][0], computePercent(timeMs, index)]));
  };
}

async function joinPair(platform, studentConditions) {
  await joinMember(platform, "tutor", { rttMs: studentConditions.rttMs }, { sizes: { default: [640, 360] } });
  return joinMember(platform, "student", studentConditions, { sizes: PAIR_SIZES });
}

async function joinLargeClass(platform, studentConditions) {
  await joinMember(platform, "tutor", { rttMs: 40 }, { kinds: ["audio", "video", "screen"] });
  await joinClassmates(platform, Number(options.classmates), { standby: false });
  return joinMember(platform, "student", studentConditions, { kinds: [], sizes: CLASS_SIZES });
}

/** Runs `startPhase`, and returns what `student` plays and downloads in the following `durationMs`. */
async function measurePhase(student, durationMs, startPhase = () => {}) {
  const { downlink } = student.relay.link;
  const [startPlayers, startBytes, startTime] = [await student.describePlayers(), downlink.deliveredBytes, Date.now()];
  await Promise.all([startPhase(), sleep(durationMs)]);
  const [endBytes, endTime, players] = [downlink.deliveredBytes, Date.now(), await student.describePlayers()];
  const summarizeVideo = (name) => summarizeFrames(players[name].frames, startTime, endTime);
  const classmates = Object.keys(players)
    .filter((name) => /^classmate.* video$/.test(name))
    .map(summarizeVideo);
  const playing = classmates.filter(({ noPicturePercent }) => noPicturePercent < 10);
  const getPlayingMedian = (field) => getMedian(playing.map((classmate) => classmate[field]));
  return {
    downloadKbps: Math.round((8 * (endBytes - startBytes)) / (endTime - startTime)),
    audioLossPercent: computeAudioLossPercent(startPlayers, players),
    tutor: summarizeVideo("tutor video"),
    screen: players["tutor screen"] && summarizeVideo("tutor screen"),
    classmates: classmates[0] && {
      playingCount: playing.length,
      framesPerSecond: getPlayingMedian("framesPerSecond"),
      medianHeight: getPlayingMedian("medianHeight"),
    },
    /** Returns the time until every camera plays, and the tutor's has `tutorHeight`. */
    getRestoreMs: (tutorHeight) => {
      const cameras = Object.entries(players).filter(([name]) => name.endsWith(" video"));
      return Math.max(
        ...cameras.map(([name, { frames }]) =>
          measureRestore(frames, startTime, endTime, name === "tutor video" ? tutorHeight : 0),
        ),
      );
    },
  };
}

async function measureSteadyState(student) {
  await sleep(WARM_UP_MS);
  const readCpuPercent = await startCpuMeter(student.platform);
  return { ...(await measurePhase(student, 1000 * options.seconds)), cpuPercent: await readCpuPercent() };
}

/** The others subscribe only if they have `otherSizes`. */
async function joinSmallClass(platform, tutorKinds, sizes, otherSizes) {
  await joinMember(platform, "tutor", { rttMs: 40 }, { kinds: tutorKinds, sizes: otherSizes });
  for (const index of [0, 1, 2]) await joinMember(platform, `classmate-${index}`, { rttMs: 40 }, { sizes: otherSizes });
  return joinMember(platform, "student", { kbps: 20_000, rttMs: 40 }, { sizes });
}

/** Runs `--classes` classes in which everyone sees everyone, and measures a student of the last. */
async function measureFullClasses(platform) {
  let student;
  for (let index = 0; index < Number(options.classes); index++) {
    platform.fixture.room = randomUUID();
    student = await joinSmallClass(platform, ["audio", "video"], CLASS_SIZES, CLASS_SIZES);
  }
  return measureSteadyState(student);
}

/** The page gets no `online` event. */
async function measureSwitch(platform, changesAddress) {
  const student = await joinLargeClass(platform, { kbps: 20_000, rttMs: 40 });
  const switchLink = (kbps) => {
    student.relay.link.setConditions({ kbps, rttMs: 40 });
    if (changesAddress) student.relay.changeAddress();
  };
  await sleep(WARM_UP_MS);
  const before = await measurePhase(student, SWITCH_PHASE_MS);
  const slow = await measurePhase(student, SWITCH_PHASE_MS, () => switchLink(1500));
  const after = await measurePhase(student, SWITCH_PHASE_MS, () => switchLink(20_000));
  return { before, slow, after, fullQualityAfterMs: after.getRestoreMs(before.tutor.medianHeight) };
}

const COMMON_CASES = {
  "pair-weak": async (platform) => measureSteadyState(await joinPair(platform, { kbps: 1000, rttMs: 40 })),
  "class-tiles": async (platform) => measureSteadyState(await joinSmallClass(platform, ["audio", "video"], { default: TILE })),
  "class-full": measureFullClasses,
  "class-tiles-screen": async (platform) =>
    measureSteadyState(await joinSmallClass(platform, ["audio", "video", "screen"], CLASS_SIZES)),
  "class-weak": async (platform) => measureSteadyState(await joinLargeClass(platform, { kbps: 1000, rttMs: 40 })),
  "class-throttle": (platform) => measureSwitch(platform, false),
};

/** These need rsfu's relay. */
const RSFU_CASES = {
  "class-switch": (platform) => measureSwitch(platform, true),
};

const CASES = { ...COMMON_CASES, ...RSFU_CASES };

const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    runs: { type: "string", default: "3" },
    classmates: { type: "string", default: "23" },
    classes: { type: "string", default: "1" },
    clip: { type: "string" },
    seconds: { type: "string", default: "45" },
    livekit: { type: "string" },
    "livekit-client": { type: "string" },
    "livekit-port": { type: "string", default: "17880" },
  },
});
for (const name of ["runs", "classmates", "classes", "seconds", "livekit-port"]) {
  if (!/^[1-9]\d*$/.test(options[name])) throw new RangeError(`--${name} is "${options[name]}", expected a positive integer`);
}
if (Boolean(options.livekit) !== Boolean(options["livekit-client"])) {
  throw new RangeError("expected both or neither of --livekit and --livekit-client");
}
const unknownCase = positionals.find((name) => !Object.hasOwn(CASES, name));
if (unknownCase) throw new RangeError(`the case is "${unknownCase}", expected one of ${Object.keys(CASES).join(", ")}`);

const directory = await mkdtemp(join(tmpdir(), "rsfu-lessons-"));
const clipPath = options.clip ?? join(directory, "clip.y4m");
const fixture = new Fixture([`--use-file-for-fake-video-capture=${clipPath}`]);
const livekit = options.livekit
  ? new LiveKitPlatform(fixture, options["livekit-client"], Number(options["livekit-port"]))
  : undefined;
const platforms = [new RsfuPlatform(fixture), ...(livekit ? [livekit] : [])];
try {
  if (!options.clip) await writeClip(clipPath);
  await fixture.start();
  await livekit?.start(options.livekit);
  console.log(await fixture.browser.version());
  const idleMeters = await Promise.all(platforms.map(startCpuMeter));
  await sleep(IDLE_MS);
  for (const [index, { name }] of platforms.entries())
    console.log("idle", name, JSON.stringify({ cpuPercent: await idleMeters[index]() }));
  for (const name of positionals.length > 0 ? positionals : Object.keys(CASES)) {
    for (let runIndex = 0; runIndex < Number(options.runs); runIndex++) {
      for (const platform of Object.hasOwn(RSFU_CASES, name) ? platforms.slice(0, 1) : platforms) {
        console.log(
          name,
          platform.name,
          JSON.stringify({ ...(await CASES[name](platform)), loadAverage: Math.round(loadavg()[0]) }),
        );
        await fixture.resetRoom();
      }
    }
  }
} finally {
  livekit?.stop();
  await Promise.all([fixture.stop(), rm(directory, { recursive: true })]);
}
