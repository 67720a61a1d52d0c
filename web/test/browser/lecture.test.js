/* global application */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";

import { MAX_PARTICIPANTS, MAX_SELECTED_AUDIO } from "../../dist/src/protocol.js";
import { RSFU_BINARY } from "../support/cluster.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const FREQUENCIES = { ada: 440, bob: 1700 };
/** A tone has -14 dB. Another one leaves about -100 dB at its frequency, or up to -50 dB when it is interrupted. */
const MIN_TONE_DB = -30;
const JOIN_TIMEOUT_MS = 120_000;

const fixture = useFixture();

async function startAudience(context) {
  const { urls } = await fixture.cluster.fetchCredentials(fixture.room, "audience");
  const flags = [`--url=${urls}`, `--key-file=${fixture.cluster.directory}/key`, "--room-prefix=lecture-"];
  const child = spawn(RSFU_BINARY, ["load", "run", join(import.meta.dirname, "lecture.yaml"), ...flags], { stdio: "ignore" });
  const exited = once(child, "exit");
  context.after(async () => {
    child.kill();
    await exited;
  });
}

/** Joins with a microphone that has the tone of `identity` while `application.gain.value` is 1. */
async function joinWithTone(identity, { muted, gain }) {
  const student = await fixture.openParticipant();
  const credentials = await fixture.cluster.fetchCredentials(fixture.room, identity);
  await student.page.evaluate(
    async (options, frequency, muted, gain) => {
      const { LocalTrack } = await import("@wovenleaf/rsfu");
      const context = new AudioContext();
      const [tone, volume] = [new OscillatorNode(context, { frequency }), new GainNode(context, { gain })];
      const destination = tone.connect(volume).connect(new MediaStreamAudioDestinationNode(context, { channelCount: 1 }));
      tone.start();
      application.gain = volume.gain;
      application.localTracks.audio = new LocalTrack(destination.stream.getTracks()[0], { muted });
      await application.session.join({ ...options, autoSubscribe: false, tracks: [application.localTracks.audio] });
    },
    { token: credentials.token, urls: credentials.urls, timeoutMs: JOIN_TIMEOUT_MS },
    FREQUENCIES[identity],
    muted,
    gain,
  );
  return student;
}

function setMuted(student, muted) {
  return student.page.evaluate((muted) => application.session.setMuted(application.localTracks.audio, muted), muted);
}

/** Returns whether the microphone of `identity` is paused, and whose tones the tracks in its element have. */
function inspectMicrophone(listener, identity) {
  return listener.page.evaluate(
    async (identity, frequencies, minLevel) => {
      const { measureChannelLevels } = await import("/test/support/sounds.js");
      const { track, element } = [...application.players.values()].find(({ track }) => track.participant.identity === identity);
      const measureTrack = (played) => measureChannelLevels(new MediaStream([played]), Object.values(frequencies));
      const measurements = await Promise.all(element.srcObject.getTracks().map(measureTrack));
      const heard = Object.keys(frequencies).filter((_, index) => measurements.some(([levels]) => levels[index] > minLevel));
      return { paused: track.paused, heard };
    },
    identity,
    FREQUENCIES,
    MIN_TONE_DB,
  );
}

/** Fails at once if the element of `identity` plays another student. */
function waitUntilHeard(listener, identity) {
  return waitUntil(`${identity} is heard`, async () => {
    const { paused, heard } = await inspectMicrophone(listener, identity);
    assert.deepEqual(
      heard.filter((other) => other !== identity),
      [],
    );
    return !paused && heard.length === 1;
  });
}

/** Unmutes `student`, and returns the time until its element at `listener` has a track that has played a frame. */
async function measureUnmute(listener, student, identity) {
  const waitForFrame = async (identity) => {
    const { element } = [...application.players.values()].find(({ track }) => track.participant.identity === identity);
    const isPlaying = (receiver) =>
      element.srcObject.getTracks().includes(receiver.track) && receiver.getSynchronizationSources().length > 0;
    const deadline = Date.now() + 30_000;
    while (Date.now() < deadline && !application.connections.some((connection) => connection.getReceivers().some(isPlaying)))
      await new Promise((resolve) => setTimeout(resolve, 5));
    return Date.now();
  };
  const startTime = Date.now();
  const [endTime] = await Promise.all([listener.page.evaluate(waitForFrame, identity), setMuted(student, false)]);
  return endTime - startTime;
}

function countPlayingMicrophones() {
  return [...application.players.values()].filter(({ track }) => !track.muted && !track.paused).length;
}

test("a browser in a lecture of 250 hears who unmutes or speaks, under that name, also after a crash", async (context) => {
  fixture.room = "lecture-hall-0";
  await startAudience(context);
  const listener = await fixture.joinRoom("listener", { kinds: [], timeoutMs: JOIN_TIMEOUT_MS });
  const waitForOthers = (count) =>
    waitUntil(
      `${count} others have joined`,
      async () => (await listener.page.evaluate(() => application.session.participants.size)) === count,
      JOIN_TIMEOUT_MS,
    );
  await waitForOthers(MAX_PARTICIPANTS - 3);
  const [ada, bob] = [await joinWithTone("ada", { muted: true, gain: 1 }), await joinWithTone("bob", { muted: false, gain: 0 })];
  await waitForOthers(MAX_PARTICIPANTS - 1);
  assert.deepEqual(await inspectMicrophone(listener, "bob"), { paused: true, heard: [] });

  await waitUntil("ada is connected", async () => (await ada.getRecord()).states.at(-1) === "connected");
  context.diagnostic(`the first frame followed the unmute by ${await measureUnmute(listener, ada, "ada")} ms`);
  await waitUntilHeard(listener, "ada");
  await setMuted(ada, true);
  await bob.page.evaluate(() => void (application.gain.value = 1));
  await waitUntilHeard(listener, "bob");
  await waitUntil("ada's element is silent", async () => (await inspectMicrophone(listener, "ada")).heard.length === 0);
  // A node that lacks CPU time pauses some of the selected ones too.
  assert.ok((await listener.page.evaluate(countPlayingMicrophones)) <= MAX_SELECTED_AUDIO);

  await Promise.all([listener, bob].map((participant) => participant.waitForStandby()));
  const { owner, epoch } = await fixture.cluster.getRoom(fixture.room);
  await fixture.cluster.runNodeAction(owner, "kill");
  await listener.waitForEpochAfter(epoch);
  await waitUntilHeard(listener, "bob");
  await setMuted(ada, false);
  await waitUntilHeard(listener, "ada");
  await listener.assertContinuity();
  const trackCount = await listener.page.evaluate(() => Object.keys(application.ownerOffer.tracks).length);
  assert.equal(trackCount, MAX_SELECTED_AUDIO);
});
