/* global application */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readdir, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { RSFU_BINARY } from "../support/cluster.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const PULSE_PERIOD_S = 2;
/** It is far below the duration of the mute, which is the error of a recorder that drops that time. */
const MAX_MEDIAN_SKEW_S = 0.3;

const fixture = useFixture();
const runCommand = promisify(execFile);

/** Runs in the page. It publishes a camera that flashes while the microphone beeps, and is dark and silent otherwise. */
async function publishPulses(periodSeconds, preferredCodec) {
  const { LocalTrack } = await import("@wovenleaf/rsfu");
  const context = new AudioContext();
  const [tone, gain] = [new OscillatorNode(context), new GainNode(context, { gain: 0 })];
  const destination = tone.connect(gain).connect(context.createMediaStreamDestination());
  tone.start();
  const canvas = document.body.appendChild(Object.assign(document.createElement("canvas"), { width: 160, height: 90 }));
  setInterval(() => {
    const isPulse = (performance.now() / 1000) % periodSeconds < periodSeconds / 4;
    gain.gain.value = isPulse ? 0.5 : 0;
    Object.assign(canvas.getContext("2d"), { fillStyle: isPulse ? "white" : "#202020" }).fillRect(0, 0, 160, 90);
  }, 40);
  const [[audio], [video]] = [destination.stream.getTracks(), canvas.captureStream().getTracks()];
  application.localTracks = { audio: new LocalTrack(audio), video: new LocalTrack(video, { preferredCodec }) };
  await Promise.all(Object.values(application.localTracks).map((track) => application.session.publish(track)));
}

/** Returns the only part in `outputDirectory`, or undefined before its first flush. */
async function readPart(outputDirectory) {
  const paths = await readdir(outputDirectory, { recursive: true });
  const progressPath = paths.find((path) => path.endsWith("saved-until.txt"));
  if (!progressPath) return undefined;
  const directory = join(outputDirectory, progressPath, "..");
  const savedUntil = Date.parse((await readFile(join(outputDirectory, progressPath), "utf8")).trim());
  const lines = (await readFile(join(directory, "timeline.jsonl"), "utf8")).split("\n").slice(0, -1);
  const files = lines.map((line) => JSON.parse(line)).filter(({ type }) => type === "file_started");
  return {
    directory,
    savedUntil,
    files: files.map((entry) => ({ ...entry, path: join(directory, entry.file), start: Date.parse(entry.time) / 1000 })),
  };
}

function waitForRecording(outputDirectory, seconds) {
  const start = Date.now();
  return waitUntil(`${seconds} s are recorded`, async () => {
    const part = await readPart(outputDirectory);
    const latestStart = Math.max(start, ...(part?.files ?? []).map((file) => 1000 * file.start));
    return part?.files.length === 2 && part.savedUntil > latestStart + 1000 * seconds && part;
  });
}

/** Returns the starts of a file's pulses, in seconds since 1970. Audio is timed by its samples, as a player does. */
async function decodePulses({ path, kind, start }) {
  const [filter, pattern] =
    kind === "audio"
      ? [["-af", "asetpts=N/SR/TB,silencedetect=noise=0.1:duration=0.5"], /silence_end: ([\d.]+)/g]
      : [["-vf", "blackdetect=black_min_duration=0.5:pixel_black_th=0.5"], /black_end:([\d.]+)/g];
  const output = ["-enc_time_base", "-1", "-f", "null", "-"];
  const { stderr } = await runCommand("ffmpeg", ["-nostdin", "-loglevel", "level+info", "-i", path, ...filter, ...output]);
  assert.doesNotMatch(stderr, /\[(warning|error|fatal)\]/);
  // The end of the file is reported as one too.
  return [...stderr.matchAll(pattern)].slice(0, -1).map((match) => start + Number(match[1]));
}

/** Runs in the page. It plays a file to its end, from `seekSeconds` on. */
async function playFile(base64, seekSeconds) {
  const element = document.body.appendChild(document.createElement("video"));
  element.src = URL.createObjectURL(new Blob([Uint8Array.fromBase64(base64)]));
  const waitForEvent = (name) =>
    new Promise((resolve, reject) => {
      element.addEventListener(name, resolve);
      element.addEventListener("error", () => reject(new Error(element.error.message)));
    });
  await waitForEvent("loadedmetadata");
  const { duration } = element;
  Object.assign(element, { playbackRate: 16, currentTime: seekSeconds });
  await Promise.all([waitForEvent("ended"), element.play()]);
  const decodedBytes = element.webkitAudioDecodedByteCount + element.webkitVideoDecodedByteCount;
  return { duration: String(duration), end: element.currentTime, decodedBytes };
}

for (const [preferredCodec, extension] of [
  ["vp8", ".webm"],
  ["h264", ".mkv"],
]) {
  test(`a recording of ${preferredCodec} with a mute and a crash decodes, is synchronized, and plays`, async (context) => {
    const outputDirectory = await mkdtemp(join(tmpdir(), "rsfu-recording-"));
    const tutor = await fixture.joinRoom("tutor", { kinds: [] });
    await tutor.page.evaluate(publishPulses, PULSE_PERIOD_S, preferredCodec);
    const { urls } = await fixture.cluster.fetchCredentials(fixture.room, "unused");
    const flags = {
      urls,
      room: fixture.room,
      "key-file": join(fixture.cluster.directory, "key"),
      "output-directory": outputDirectory,
    };
    const recorder = spawn(RSFU_BINARY, ["record", ...Object.entries(flags).map(([name, value]) => `--${name}=${value}`)], {
      stdio: ["ignore", "ignore", "inherit"],
    });
    const exited = once(recorder, "exit");
    context.after(async () => {
      recorder.kill("SIGKILL");
      await exited;
      await rm(outputDirectory, { recursive: true });
    });
    const setMuted = (muted) =>
      tutor.page.evaluate((muted) => application.session.setMuted(application.localTracks.audio, muted), muted);

    await waitForRecording(outputDirectory, 1);
    await setMuted(true);
    await waitForRecording(outputDirectory, 0.5);
    await setMuted(false);
    const { owner, epoch } = await fixture.cluster.getRoom(fixture.room);
    await fixture.cluster.runNodeAction(owner, "kill");
    await tutor.waitForEpochAfter(epoch);
    const movedAt = Date.now() / 1000;
    const { files } = await waitForRecording(outputDirectory, 4 * PULSE_PERIOD_S);
    const unfinishedContents = await Promise.all(files.map(({ path }) => readFile(path)));
    await tutor.page.evaluate(() => application.session.leave());
    assert.deepEqual(await exited, [0, null]);
    await fixture.cluster.runNodeAction(owner, "restart");

    const [audio, video] = ["audio", "video"].map((kind) => files.find((file) => file.kind === kind));
    assert.ok(video.path.endsWith(extension), video.path);
    const [beeps, flashes] = [await decodePulses(audio), await decodePulses(video)];
    const skews = beeps
      .filter((beep) => beep > movedAt)
      .map((beep) => Math.min(...flashes.map((flash) => Math.abs(beep - flash))));
    context.diagnostic(`audio and video differ by ${skews.map((skew) => Math.round(1000 * skew)).join(" ")} ms`);
    assert.ok(skews.toSorted((first, second) => first - second)[(skews.length - 1) >> 1] < MAX_MEDIAN_SKEW_S);

    for (const [index, { path }] of files.entries()) {
      const finished = await tutor.page.evaluate(playFile, await readFile(path, "base64"), 3);
      assert.ok(Number(finished.duration) > 4 * PULSE_PERIOD_S && Number.isFinite(Number(finished.duration)), finished.duration);
      // A power loss leaves a file without its duration and index, and can end it inside a frame.
      const cut = await tutor.page.evaluate(playFile, unfinishedContents[index].subarray(0, -2).toString("base64"), 0);
      assert.ok(
        cut.end > 3 * PULSE_PERIOD_S && cut.decodedBytes > 0 && finished.decodedBytes > 0,
        JSON.stringify({ finished, cut }),
      );
    }
  });
}
