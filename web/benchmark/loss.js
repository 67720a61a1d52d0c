// Measures what random packet loss costs: concealed audio, freezes of a camera, and keyframes of a still screen.

/* global application */

import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { TAB_CAPTURE_ARGUMENT } from "../test/support/browser.js";
import { Fixture } from "../test/support/fixture.js";

const AUDIO_WARM_UP_MS = 15_000;
const VIDEO_WARM_UP_MS = 10_000;

const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    runs: { type: "string", default: "3" },
    seconds: { type: "string", default: "120" },
    "loss-percent": { type: "string", default: "1" },
    h264: { type: "boolean" },
    "rtt-ms": { type: "string", default: "40" },
  },
});
for (const [name, value] of Object.entries(options)) {
  if (name !== "h264" && !/^\d+(\.\d+)?$/.test(value)) throw new RangeError(`--${name} is "${value}", expected a number`);
}
const [lossPercent, rttMs, durationMs] = [Number(options["loss-percent"]), Number(options["rtt-ms"]), 1000 * options.seconds];

async function joinMember(fixture, identity, memberRttMs) {
  const relay = await fixture.startRelay();
  relay.link.setConditions({ rttMs: memberRttMs });
  return Object.assign(await fixture.joinRoom(identity, { relay, kinds: [] }), { relay });
}

/** `lossySender` is "browser" for the uplink, and "node" for the downlink. */
function startLoss({ relay }, lossySender) {
  relay.filterPacket = (sender) => sender !== lossySender || 100 * Math.random() >= lossPercent;
}

/** Returns a function that gives the growth of a counter in the stats of `kind` during the measurement. */
async function measureGrowth(student, kind, warmUpMs) {
  await sleep(warmUpMs);
  const readCounters = async () => ({
    ...(await student.getInboundStats(kind)),
    bytes: student.relay.link.downlink.deliveredBytes,
  });
  const start = await readCounters();
  await sleep(durationMs);
  const end = await readCounters();
  return (name) => end[name] - start[name];
}

function getJitterBufferMs(getGrowth) {
  return Math.round((1000 * getGrowth("jitterBufferDelay")) / getGrowth("jitterBufferEmittedCount"));
}

async function measureAudio(fixture) {
  const [tutor, student] = [await joinMember(fixture, "tutor", 40), await joinMember(fixture, "student", rttMs)];
  await tutor.page.evaluate(async () => {
    const [{ LocalTrack }, { createVoice }] = [await import("@wovenleaf/rsfu"), await import("/test/support/sounds.js")];
    await application.session.publish(new LocalTrack(createVoice().track));
  });
  await student.waitForPlayback(1);
  startLoss(student, "node");
  const getGrowth = await measureGrowth(student, "audio", AUDIO_WARM_UP_MS);
  return {
    concealedPercent: Number(((100 * getGrowth("concealedSamples")) / getGrowth("totalSamplesReceived")).toFixed(2)),
    jitterBufferMs: getJitterBufferMs(getGrowth),
    fecPacketCount: getGrowth("fecPacketsReceived"),
    downloadKbps: Math.round((8 * getGrowth("bytes")) / durationMs),
  };
}

async function measureCamera(fixture, lossySender) {
  const [tutor, student] = [await joinMember(fixture, "tutor", rttMs), await joinMember(fixture, "student", rttMs)];
  await tutor.page.evaluate(
    async (preferredCodec) => {
      const { LocalTrack } = await import("@wovenleaf/rsfu");
      const { source } = await application.captureTrack("video", { width: 640, height: 360, frameRate: 30 });
      await application.session.publish(new LocalTrack(source, { preferredCodec }));
    },
    options.h264 ? "h264" : "vp8",
  );
  await student.waitForPlayback(1);
  await sleep(VIDEO_WARM_UP_MS);
  startLoss(lossySender === "node" ? student : tutor, lossySender);
  const getGrowth = await measureGrowth(student, "video", 0);
  return {
    framesPerSecond: Number(((1000 * getGrowth("framesDecoded")) / durationMs).toFixed(1)),
    frozenPercent: Number(((100_000 * getGrowth("totalFreezesDuration")) / durationMs).toFixed(1)),
    keyframeCount: getGrowth("keyFramesDecoded"),
    jitterBufferMs: getJitterBufferMs(getGrowth),
    downloadKbps: Math.round((8 * getGrowth("bytes")) / durationMs),
  };
}

/** Only a captured tab makes Chromium probe its link with padding. The headless shell cannot capture one. */
async function measureStillScreen(fixture) {
  const [tutor, student] = [await joinMember(fixture, "tutor", rttMs), await joinMember(fixture, "student", 40)];
  await tutor.page.setViewport({ width: 1280, height: 720 });
  await tutor.page.evaluate(async () => {
    const { LocalTrack } = await import("@wovenleaf/rsfu");
    document.body.textContent = "The derivative of a product is the sum of two terms. ".repeat(150);
    const [source] = (await navigator.mediaDevices.getDisplayMedia({ preferCurrentTab: true })).getTracks();
    if (source.getSettings().displaySurface !== "browser") throw new Error("the capture is no tab; set RSFU_BROWSER=chromium");
    await application.session.publish(new LocalTrack(source, { kind: "screen" }));
  });
  await student.waitForEvent({ type: "published" });
  await sleep(VIDEO_WARM_UP_MS);
  startLoss(tutor, "browser");
  const getGrowth = await measureGrowth(student, "screen", 0);
  return {
    keyframeCount: getGrowth("keyFramesDecoded"),
    frameCount: getGrowth("framesDecoded"),
    packetCount: getGrowth("packetsReceived"),
    payloadBytes: getGrowth("bytesReceived"),
  };
}

const CASES = {
  audio: measureAudio,
  "camera-downlink": (fixture) => measureCamera(fixture, "node"),
  "camera-uplink": (fixture) => measureCamera(fixture, "browser"),
  "still-screen": measureStillScreen,
};
if (positionals.length !== 1 || !Object.hasOwn(CASES, positionals[0])) {
  throw new RangeError(`the arguments are "${positionals.join(" ")}", expected one of ${Object.keys(CASES).join(", ")}`);
}

const fixture = new Fixture(positionals[0] === "still-screen" ? [TAB_CAPTURE_ARGUMENT] : []);
try {
  await fixture.start();
  console.log(await fixture.browser.version());
  for (let runIndex = 0; runIndex < Number(options.runs); runIndex++) {
    const result = await CASES[positionals[0]](fixture);
    console.log(JSON.stringify({ lossPercent, rttMs, ...result, loadAverage: Math.round(loadavg()[0]) }));
    await fixture.resetRoom();
  }
} finally {
  await fixture.stop();
}
