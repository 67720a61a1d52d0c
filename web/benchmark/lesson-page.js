// Runs in the page: the members of a lesson, who use only the SDK's defaults.

import { LocalTrack, Session } from "@wovenleaf/rsfu";

import { joinLiveKit } from "./livekit-page.js";

const SLIDE_DURATION_MS = 10_000;
const POINTER_INTERVAL_MS = 100;
const LAST_REPORT_TIMEOUT_MS = 2000;
const WORDS = "the derivative of a product is the sum of two terms in which one factor stays 3x² + 7x − 12 = 0".split(" ");

/** By the publisher's identity and the kind, such as "tutor video". */
const players = new Map();
let camera;
/** Returns the statistics of each connection of the page. Those of a closed one are its last. */
const statisticsReaders = [];

globalThis.RTCPeerConnection = class extends RTCPeerConnection {
  #previousReport = new Map();
  #lastReport;

  constructor(configuration) {
    super(configuration);
    statisticsReaders.push(async () => this.#lastReport ?? (this.#previousReport = await this.getStats()));
  }

  close() {
    // Firefox never settles this call.
    const timeout = new Promise((resolve) => setTimeout(resolve, LAST_REPORT_TIMEOUT_MS, this.#previousReport));
    this.#lastReport ??= Promise.race([this.getStats(), timeout]);
    super.close();
  }
};

function playTrack(track, sizes) {
  const name = `${track.participant.identity} ${track.kind}`;
  const element = document.body.appendChild(track.attach());
  const player = { track, frames: [] };
  players.set(name, player);
  if (track.kind === "audio") return;
  const [width, height] = sizes[name] ?? sizes.default;
  element.style = `width: ${width}px; height: ${height}px`;
  const recordFrame = (_, { height, presentedFrames, expectedDisplayTime }) => {
    player.frames.push({ time: performance.timeOrigin + expectedDisplayTime, height, presentedFrames });
    element.requestVideoFrameCallback(recordFrame);
  };
  element.requestVideoFrameCallback(recordFrame);
}

/** Returns 1080p slides of dense text, which change every 10 s, with a moving pointer. */
function captureSlides() {
  const [slide, canvas] = [
    new OffscreenCanvas(1920, 1080),
    Object.assign(document.createElement("canvas"), { width: 1920, height: 1080 }),
  ];
  const [slideContext, context] = [slide.getContext("2d"), canvas.getContext("2d")];
  const drawSlide = () => {
    Object.assign(slideContext, { fillStyle: "white", font: "32px sans-serif" }).fillRect(0, 0, 1920, 1080);
    slideContext.fillStyle = "black";
    for (let y = 100; y < 1000; y += 60) {
      slideContext.fillText(Array.from({ length: 18 }, () => WORDS[Math.floor(Math.random() * WORDS.length)]).join(" "), 100, y);
    }
  };
  drawSlide();
  setInterval(drawSlide, SLIDE_DURATION_MS);
  setInterval(() => {
    context.drawImage(slide, 0, 0);
    context.fillRect(960 + 600 * Math.sin(Date.now() / 1500), 540 + 300 * Math.sin(Date.now() / 1100), 20, 20);
  }, POINTER_INTERVAL_MS);
  return canvas.captureStream().getTracks()[0];
}

/** Returns a continuous voiced sound with a changing pitch. The browser's fake microphone only beeps. */
function captureVoice() {
  const context = new AudioContext();
  const [voice, pitch] = [
    new OscillatorNode(context, { type: "sawtooth", frequency: 160 }),
    new OscillatorNode(context, { frequency: 3 }),
  ];
  pitch.connect(new GainNode(context, { gain: 40 })).connect(voice.frequency);
  for (const oscillator of [voice, pitch]) oscillator.start();
  return voice
    .connect(new GainNode(context, { gain: 0.1 }))
    .connect(context.createMediaStreamDestination())
    .stream.getTracks()[0];
}

async function captureSource(kind, cameraConstraints) {
  if (kind === "screen") return captureSlides();
  if (kind === "video")
    return (camera ??= (await navigator.mediaDevices.getUserMedia({ video: cameraConstraints })).getTracks()[0]);
  return captureVoice();
}

/** `sizes` has the size of each video's element. A member without it subscribes to nothing, and a page may have many such. */
export async function joinLesson({ kinds, camera: cameraConstraints, sizes, livekit, ...options }) {
  const sources = new Map();
  for (const kind of kinds) sources.set(kind, await captureSource(kind, cameraConstraints));
  if (livekit) return joinLiveKit(livekit, sources, sizes && ((track) => playTrack(track, sizes)));
  const tracks = [...sources].map(([kind, source]) => new LocalTrack(source, { kind }));
  const session = new Session();
  if (sizes) session.on("trackPublished", (track) => playTrack(track, sizes));
  await session.join({ ...options, tracks, autoSubscribe: sizes !== undefined, timeoutMs: 60_000 });
}

/** Returns the presented frames of each video, and the `inbound-rtp` statistics of each track's current link. */
export async function describePlayers() {
  const describePlayer = async ([name, { track, frames }]) => {
    const stats = [...((await track.getStats())?.values() ?? [])].find(({ type }) => type === "inbound-rtp");
    return [name, { frames, stats }];
  };
  return Object.fromEntries(await Promise.all([...players].map(describePlayer)));
}

/** Returns totals over all connections that the page has had. `time` is that of the newest report. */
export async function sumStatistics() {
  const streams = (await Promise.all(statisticsReaders.map((read) => read()))).flatMap((report) => [...report.values()]);
  const sumField = (type, kind, field) =>
    streams.reduce((sum, stream) => sum + (stream.type === type && stream.kind === kind ? (stream[field] ?? 0) : 0), 0);
  return {
    time: Math.max(...streams.map(({ timestamp }) => timestamp)),
    // Firefox counts only the requests, which a new connection does not need for its first keyframe.
    keyframeCount: sumField("outbound-rtp", "video", "keyFramesEncoded") || sumField("outbound-rtp", "video", "pliCount"),
    audioPacketCount: sumField("inbound-rtp", "audio", "packetsReceived") - sumField("inbound-rtp", "audio", "packetsDiscarded"),
  };
}
