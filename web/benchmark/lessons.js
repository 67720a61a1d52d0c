// Measures what a student sees and hears of a lesson with 720p video, on emulated links. docs/performance.md has the cases.

import { mkdtemp, rm } from "node:fs/promises";
import { loadavg, tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Fixture } from "../test/support/fixture.js";
import { writeClip } from "./clip.js";
import { computeAudioLossPercent, getMedian, measureRestore, summarizeFrames } from "./playback.js";

const WARM_UP_MS = 15_000;
const MEASUREMENT_MS = 45_000;
const SWITCH_PHASE_MS = 20_000;
/** Covers the restore, and the second gap that a wrong bandwidth estimate would cause. */
const FAULT_PHASE_MS = 5000;

const CAMERAS = {
  tutor: { width: 1280, height: 720 },
  student: { width: 640, height: 360 },
  classmate: { width: 320, height: 180, frameRate: 15 },
};
const TILE = [160, 90];
const PAIR_SIZES = { default: [1280, 720] };
const CLASS_SIZES = { "tutor screen": [960, 540], "tutor video": [640, 360], default: TILE };

/** Joins in a page of its own, behind a link with `conditions`. */
async function joinMember(fixture, identity, conditions, options) {
  const [relay, page] = [await fixture.startRelay(), await fixture.openPage(fixture.site.url)];
  await page.setViewport({ width: 1700, height: 1100 });
  relay.link.setConditions(conditions);
  const { token, urls } = await fixture.cluster.fetchCredentials(fixture.room, identity);
  const module = await page.evaluateHandle(() => import("/benchmark/lesson-page.js"));
  const member = { kinds: ["audio", "video"], camera: CAMERAS[identity] ?? CAMERAS.student, ...options };
  await module.evaluate((module, member) => module.joinLesson(member), {
    ...member,
    token,
    urls: urls.map((url) => relay.rewriteUrls(url)),
  });
  return { relay, describePlayers: () => module.evaluate((module) => module.describePlayers()) };
}

/** To fit one machine, the classmates share a page, subscribe to nothing, and have no microphone, standby or emulated link. */
async function joinClassmates(fixture, count) {
  const module = await (await fixture.openPage(fixture.site.url)).evaluateHandle(() => import("/benchmark/lesson-page.js"));
  for (let index = 0; index < count; index++) {
    const credentials = await fixture.cluster.fetchCredentials(fixture.room, `classmate-${index}`);
    const member = { ...credentials, kinds: ["video"], camera: CAMERAS.classmate, standby: false };
    await module.evaluate((module, member) => module.joinLesson(member), member);
  }
}

async function joinPair(fixture, studentConditions) {
  await joinMember(fixture, "tutor", { rttMs: studentConditions.rttMs }, { sizes: { default: [640, 360] } });
  return joinMember(fixture, "student", studentConditions, { sizes: PAIR_SIZES });
}

async function joinLargeClass(fixture, studentConditions) {
  await joinMember(fixture, "tutor", { rttMs: 40 }, { kinds: ["audio", "video", "screen"] });
  await joinClassmates(fixture, Number(options.classmates));
  return joinMember(fixture, "student", studentConditions, { kinds: [], sizes: CLASS_SIZES });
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
  return measurePhase(student, MEASUREMENT_MS);
}

async function measureSmallClass(fixture, tutorKinds, sizes) {
  await joinMember(fixture, "tutor", { rttMs: 40 }, { kinds: tutorKinds });
  for (const index of [0, 1, 2]) await joinMember(fixture, `classmate-${index}`, { rttMs: 40 });
  return measureSteadyState(await joinMember(fixture, "student", { kbps: 20_000, rttMs: 40 }, { sizes }));
}

/** The page gets no `online` event. */
async function measureSwitch(fixture, changesAddress) {
  const student = await joinLargeClass(fixture, { kbps: 20_000, rttMs: 40 });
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

async function measureFault(fixture, action) {
  const student = await joinPair(fixture, { kbps: 20_000, rttMs: 80 });
  await sleep(WARM_UP_MS);
  const { tutor: before } = await measurePhase(student, FAULT_PHASE_MS);
  const { owner } = await fixture.cluster.getRoom(fixture.room);
  const phase = await measurePhase(student, FAULT_PHASE_MS, () => fixture.cluster.runNodeAction(owner, action));
  if (action !== "restart") await fixture.cluster.runNodeAction(owner, action === "pause" ? "resume" : "restart");
  return { before, after: phase.tutor, fullQualityAfterMs: phase.getRestoreMs(before.medianHeight) };
}

const CASES = {
  "pair-weak": async (fixture) => measureSteadyState(await joinPair(fixture, { kbps: 1000, rttMs: 40 })),
  "class-tiles": (fixture) => measureSmallClass(fixture, ["audio", "video"], { default: TILE }),
  "class-tiles-screen": (fixture) => measureSmallClass(fixture, ["audio", "video", "screen"], CLASS_SIZES),
  "class-weak": async (fixture) => measureSteadyState(await joinLargeClass(fixture, { kbps: 1000, rttMs: 40 })),
  "class-throttle": (fixture) => measureSwitch(fixture, false),
  "class-switch": (fixture) => measureSwitch(fixture, true),
  "pair-crash": (fixture) => measureFault(fixture, "kill"),
  "pair-pause": (fixture) => measureFault(fixture, "pause"),
  "pair-restart": (fixture) => measureFault(fixture, "restart"),
};

const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: { runs: { type: "string", default: "3" }, classmates: { type: "string", default: "23" }, clip: { type: "string" } },
});
for (const name of ["runs", "classmates"]) {
  if (!/^[1-9]\d*$/.test(options[name])) throw new RangeError(`--${name} is "${options[name]}", expected a positive integer`);
}
const unknownCase = positionals.find((name) => !Object.hasOwn(CASES, name));
if (unknownCase) throw new RangeError(`the case is "${unknownCase}", expected one of ${Object.keys(CASES).join(", ")}`);

const directory = await mkdtemp(join(tmpdir(), "rsfu-lessons-"));
const clipPath = options.clip ?? join(directory, "clip.y4m");
const fixture = new Fixture([`--use-file-for-fake-video-capture=${clipPath}`]);
try {
  if (!options.clip) await writeClip(clipPath);
  await fixture.start();
  console.log(await fixture.browser.version());
  for (const name of positionals.length > 0 ? positionals : Object.keys(CASES)) {
    for (let runIndex = 0; runIndex < Number(options.runs); runIndex++) {
      console.log(name, JSON.stringify({ ...(await CASES[name](fixture)), loadAverage: Math.round(loadavg()[0]) }));
      await fixture.resetRoom();
    }
  }
} finally {
  await Promise.all([fixture.stop(), rm(directory, { recursive: true })]);
}
