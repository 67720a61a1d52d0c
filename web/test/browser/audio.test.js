/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { IS_FIREFOX } from "../support/browser.js";
import { useFixture } from "../support/fixture.js";
import { readRtpHeader } from "../support/nonce-audit.js";
import { waitUntil } from "../support/wait.js";

const TONE_FREQUENCIES = [750, 3000];
const MIN_SEPARATION_DB = 20;

const fixture = useFixture();

async function publishVoice(participant) {
  await participant.page.evaluate(async () => {
    const [{ LocalTrack }, { createVoice }] = [await import("@wovenleaf/rsfu"), await import("/test/support/sounds.js")];
    globalThis.voice = createVoice();
    await application.session.publish(new LocalTrack(globalThis.voice.track));
  });
}

/** Returns a tutor who publishes a voice, and a student behind `relay` who hears it. */
async function joinWithVoice(relay) {
  const [tutor, student] = [
    await fixture.joinRoom("tutor", { kinds: [] }),
    await fixture.joinRoom("student", { kinds: [], relay }),
  ];
  await publishVoice(tutor);
  await student.waitForPlayback(1);
  return { tutor, student };
}

/** Returns the packets and the bytes of payload that `participant` receives of `kind` in about a second. */
async function measureReception(participant, kind) {
  const start = await participant.getInboundStats(kind);
  await sleep(1000);
  const end = await participant.getInboundStats(kind);
  const seconds = (end.timestamp - start.timestamp) / 1000;
  return {
    packetsPerSecond: (end.packetsReceived - start.packetsReceived) / seconds,
    bytesPerPacket: (end.bytesReceived - start.bytesReceived) / (end.packetsReceived - start.packetsReceived),
  };
}

/** Returns the durations of the last few of the microphone's packets that passed `relay`. */
function watchPacketTimes(relay) {
  const OPUS_TICKS_PER_MS = 48;
  const durations = [];
  const previousBySsrc = new Map();
  relay.filterPacket = (sender, packet) => {
    const header = sender === "node" ? undefined : readRtpHeader(packet);
    if (!header) return true;
    const timestamp = packet.readUInt32BE(4);
    durations.push(((timestamp - (previousBySsrc.get(header.ssrc) ?? timestamp)) >>> 0) / OPUS_TICKS_PER_MS);
    previousBySsrc.set(header.ssrc, timestamp);
    if (durations.length > 10) durations.shift();
    return true;
  };
  return durations;
}

async function waitForStereo(student) {
  let levels;
  await waitUntil("each channel has only its own tone", async () => {
    levels = await student.page.evaluate(async (frequencies) => {
      const { measureChannelLevels } = await import("/test/support/sounds.js");
      return measureChannelLevels(application.findPlayer("screen_audio").element.srcObject, frequencies);
    }, TONE_FREQUENCIES);
    const [left, right] = levels;
    return left[0] - right[0] > MIN_SEPARATION_DB && right[1] - left[1] > MIN_SEPARATION_DB;
  }).catch((error) => assert.fail(`${error.message}: ${JSON.stringify(levels)}`));
}

test("screen audio is stereo at 96 kbit/s or more, also after the listener's own offer", async () => {
  const [tutor, student] = [
    await fixture.joinRoom("tutor", { kinds: ["audio"] }),
    await fixture.joinRoom("student", { kinds: [] }),
  ];
  // The music must not inherit the section of this microphone, at either end.
  await student.waitForPlayback(1);
  await tutor.page.evaluate(async (frequencies) => {
    const [{ LocalTrack }, { createStereoTones }] = [await import("@wovenleaf/rsfu"), await import("/test/support/sounds.js")];
    await application.session.unpublish(application.localTracks.audio);
    await application.session.publish(new LocalTrack(createStereoTones(frequencies), { kind: "screen_audio" }));
  }, TONE_FREQUENCIES);
  await student.waitForEvent({ type: "unpublished" });
  await waitUntil("the music arrives", () => student.page.evaluate(() => application.findPlayer("screen_audio") !== undefined));
  await student.waitForPlayback(1);
  await waitForStereo(student);
  const { bytesPerPacket } = await measureReception(student, "screen_audio");
  // A packet has 20 ms.
  assert.ok((8 * bytesPerPacket) / 20 >= 96, `a packet has ${bytesPerPacket} bytes`);

  await student.page.evaluate(async () => application.session.publish(await application.captureTrack("audio")));
  await tutor.waitForPlayback(1);
  await waitForStereo(student);
});

test("a silent microphone sends few packets, and is heard again when it speaks", async () => {
  const { tutor, student } = await joinWithVoice();
  await tutor.page.evaluate(() => (globalThis.voice.gain.value = 0));
  await waitUntil("the silence is suppressed", async () => (await measureReception(student, "audio")).packetsPerSecond <= 10);
  await tutor.page.evaluate(() => (globalThis.voice.gain.value = 1));
  await student.waitForSound();
  await student.assertContinuity();
});

// Firefox sends no NACK for audio.
if (!IS_FIREFOX) {
  test("a listener requests lost audio, and the node repeats it", async () => {
    const relay = await fixture.startRelay();
    const { student } = await joinWithVoice(relay);
    const lostNumbers = new Set();
    let repeatedCount = 0;
    relay.filterPacket = (sender, packet) => {
      const number = sender === "node" ? readRtpHeader(packet)?.sequenceNumber : undefined;
      if (number === undefined || number % 10 !== 0) return true;
      if (lostNumbers.has(number)) return ++repeatedCount > 0;
      lostNumbers.add(number);
      return false;
    };
    await waitUntil("10 packets are repeated", () => repeatedCount >= 10);
    await waitUntil("the listener has sent a NACK", async () => (await student.getInboundStats("audio")).nackCount > 0);
  });
}

test("a microphone sends the long packets that its node asks for, and short ones afterward", async () => {
  const relay = await fixture.startRelay();
  const [tutor, student] = [
    await fixture.joinRoom("tutor", { kinds: [], relay }),
    await fixture.joinRoom("student", { kinds: [] }),
  ];
  await publishVoice(tutor);
  await student.waitForPlayback(1);
  const durations = watchPacketTimes(relay);
  for (const [packetTime, expectedMs] of [
    [{ ms: 60 }, 60],
    [{}, 20],
  ]) {
    // The message takes the place of every second heartbeat, on each link.
    const heartbeatCounts = new Map();
    relay.inspectMessage = (sender, { epoch, heartbeat }, url) => {
      if (sender !== "node" || !heartbeat) return undefined;
      heartbeatCounts.set(url, (heartbeatCounts.get(url) ?? 0) + 1);
      return heartbeatCounts.get(url) % 2 === 1 ? { epoch, packet_time: packetTime } : undefined;
    };
    await waitUntil(`the packets have ${expectedMs} ms`, () => durations.filter((ms) => ms === expectedMs).length >= 8);
    await student.waitForSound();
  }
});
