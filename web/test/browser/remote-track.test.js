/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { IS_FIREFOX } from "../support/browser.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const PUBLISHER_OPTIONS = { kinds: ["audio"], autoSubscribe: false, standby: false };
/** The fake microphone beeps at least once in this many samples. */
const BEEP_SAMPLE_COUNT = 72_000;

const fixture = useFixture();

/** Joins with a session that attaches no element. Returns a handle of its remote tracks by identity. */
async function joinWithoutElements() {
  const page = await fixture.openPage(fixture.site.url);
  return page.evaluateHandle(
    async (credentials) => {
      const session = new (await import("@wovenleaf/rsfu")).Session();
      const tracks = {};
      session.on("trackPublished", (track) => (tracks[track.participant.identity] = track));
      await session.join({ ...credentials, standby: false, timeoutMs: 60_000 });
      return tracks;
    },
    await fixture.cluster.fetchCredentials(fixture.room, "listener"),
  );
}

/** Returns the `mediaStreamTrack` of `identity`, once Web Audio gets a signal from it. */
async function waitForSignal(tracks, identity) {
  const track = await tracks.evaluateHandle((tracks, identity) => () => tracks[identity]?.mediaStreamTrack, identity);
  await waitUntil(`${identity} has a track`, () => track.evaluate((getTrack) => Boolean(getTrack())));
  const analyser = await track.evaluateHandle((getTrack) => {
    const context = new AudioContext();
    return context.createMediaStreamSource(new MediaStream([getTrack()])).connect(new AnalyserNode(context, { fftSize: 32768 }));
  });
  await waitUntil(`${identity} has a signal`, () =>
    analyser.evaluate((analyser) => {
      const samples = new Float32Array(analyser.fftSize);
      analyser.getFloatTimeDomainData(samples);
      return samples.some((sample) => sample > 0.05);
    }),
  );
  return track.evaluateHandle((getTrack) => getTrack());
}

function getInboundStats(tracks, identity) {
  return tracks.evaluate(async (tracks, identity) => {
    return [...((await tracks[identity]?.getStats())?.values() ?? [])].find(({ type }) => type === "inbound-rtp") ?? {};
  }, identity);
}

/** Chromium measures the energy after it has applied the volume, and Firefox before. */
async function assertSpeakerSilent(tracks, identity) {
  const start = await getInboundStats(tracks, identity);
  const hasBeeped = async () =>
    (await getInboundStats(tracks, identity)).totalSamplesReceived > start.totalSamplesReceived + BEEP_SAMPLE_COUNT;
  await waitUntil(`${identity} is decoded`, hasBeeped);
  if (IS_FIREFOX) assert.equal(await fixture.browser.speaker.detectSound(), false);
  else assert.equal((await getInboundStats(tracks, identity)).totalAudioEnergy, start.totalAudioEnergy);
}

function waitForSpeakerSound(tracks, identity) {
  const hasEnergy = async () => (await getInboundStats(tracks, identity)).totalAudioEnergy > 0.001;
  return waitUntil(`${identity} is audible`, IS_FIREFOX ? () => fixture.browser.speaker.detectSound() : hasEnergy);
}

test("mediaStreamTrack has audio without an element, and the speaker has none", async () => {
  await fixture.joinRoom("ada", PUBLISHER_OPTIONS);
  const tracks = await joinWithoutElements();
  await waitForSignal(tracks, "ada");
  await assertSpeakerSilent(tracks, "ada");
});

test("the next track of a reused section reaches neither the speaker nor the previous consumers", async () => {
  await fixture.joinRoom("tutor", PUBLISHER_OPTIONS);
  const ada = await fixture.joinRoom("ada", PUBLISHER_OPTIONS);
  const tracks = await joinWithoutElements();
  await tracks.evaluate(({ tutor, ada }) => document.body.append(tutor.attach(), ada.attach()));
  // Firefox's only speaker would mix the tutor into what the test records.
  if (IS_FIREFOX) await tracks.evaluate(() => (document.querySelector("audio").muted = true));
  const adaTrack = await waitForSignal(tracks, "ada");
  await waitForSpeakerSound(tracks, "ada");
  await ada.page.evaluate(() => application.session.leave());
  await fixture.joinRoom("bob", PUBLISHER_OPTIONS);
  await waitUntil("bob is decoded", async () => (await getInboundStats(tracks, "bob")).totalSamplesReceived > 0);

  await assertSpeakerSilent(tracks, "bob");
  assert.equal(await adaTrack.evaluate(({ readyState }) => readyState), "ended");

  await waitForSignal(tracks, "bob");
  await tracks.evaluate(({ bob }) => document.body.append(bob.attach()));
  await waitForSpeakerSound(tracks, "bob");
});
