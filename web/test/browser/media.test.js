/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

/** Waits until the participant's video packets have stopped for as long as its audio takes to make progress. */
function waitForVideoToStop(participant) {
  return waitUntil("video packets stop", async () => {
    const { packetsReceived } = await participant.getInboundStats("video");
    await participant.waitForPlayback(1);
    return (await participant.getInboundStats("video")).packetsReceived === packetsReceived;
  });
}

test("two browsers decode each other's video and audio", async () => {
  for (const participant of await fixture.joinPair()) {
    const { framesDecoded, frameWidth, frameHeight } = await participant.getInboundStats("video");
    assert.ok(framesDecoded > 0);
    assert.equal(frameWidth / frameHeight, 4 / 3);
    await waitUntil("the audio is not silent", async () => (await participant.getInboundStats("audio")).totalAudioEnergy > 0.001);
    await participant.assertContinuity();
  }
});

test("mute and unsubscribe stop a track, and their opposites restart it in the same element", async () => {
  const [tutor, student] = await fixture.joinPair();
  const setMuted = (muted) =>
    tutor.page.evaluate((muted) => application.session.setMuted(application.localTracks.video, muted), muted);
  const setUnsubscribed = (unsubscribed) =>
    student.page.evaluate(
      (subscribed) => application.session.setSubscribed(application.findPlayer("video").track, subscribed),
      !unsubscribed,
    );
  for (const setStopped of [setMuted, setUnsubscribed]) {
    await setStopped(true);
    await waitForVideoToStop(student);
    await setStopped(false);
    await student.waitForPlayback(2);
  }
  await student.assertContinuity();
});

for (const [type, identity] of Object.entries({ unsubscribed: "student", unpublished: "tutor" })) {
  test(`an ${type} track does not play although a node still sends it`, async () => {
    const relay = await fixture.startRelay();
    const [tutor, student] = await fixture.joinPair({ relay });
    const videoId = await student.page.evaluate(() => application.findPlayer("video").track.id);
    const stream = await student.page.evaluateHandle(() => application.findPlayer("video").element.srcObject);
    // The node does not know of the replaced event, like a replica that lags.
    const replaceMute = (event) => (event.type === "muted" ? { ...event, type, identity, track_id: videoId } : event);
    relay.inspectMessage = (_, message) => ({ ...message, events: message.events?.map(replaceMute) });
    await tutor.page.evaluate(() => application.session.setMuted(application.localTracks.audio, true));
    await student.waitForEvent({ type, track_id: videoId });
    assert.equal(await stream.evaluate((stream) => stream.getTracks().length), 0);
  });
}

test("a participant without tracks shares a screen twice and leaves", async () => {
  const tutor = await fixture.joinRoom("tutor", { kinds: [] });
  const student = await fixture.joinRoom("student", { kinds: [] });
  for (let shareCount = 0; shareCount < 2; shareCount++) {
    await tutor.page.evaluate(async () => application.session.publish(await application.captureTrack("screen")));
    await student.waitForPlayback(1);
    await tutor.page.evaluate(() => application.session.unpublish(application.localTracks.screen));
    await student.waitForPlayback(0);
  }
  await tutor.page.evaluate(() => application.session.leave());
  await student.waitForEvent({ type: "left", identity: "tutor", reason: "session_left" });
  assert.equal((await tutor.getRecord()).endCode, "session_left");
});

test("transports connect before there is a track, and then carry media in both directions", async () => {
  const options = { kinds: [], standby: false };
  const pair = [await fixture.joinRoom("tutor", options), await fixture.joinRoom("student", options)];
  const isConnected = () => application.connections.some(({ connectionState }) => connectionState === "connected");
  for (const { page } of pair) await waitUntil("the transport is connected", () => page.evaluate(isConnected));
  const publishTrack = async (kind) => application.session.publish(await application.captureTrack(kind));
  await Promise.all(pair.flatMap(({ page }) => ["audio", "video"].map((kind) => page.evaluate(publishTrack, kind))));
  for (const participant of pair) {
    await participant.waitForPlayback(2);
    await participant.assertContinuity();
    assert.equal(await participant.countTransports(), 1);
  }
});

test("a rejected change has the server's error code and no effect", async () => {
  const tutor = await fixture.joinRoom("tutor", { kinds: [] });
  const student = await fixture.joinRoom("student", { kinds: [] });
  const codes = await tutor.page.evaluate(async () => {
    const tracks = await Promise.all(Array.from({ length: 9 }, () => application.captureTrack("audio")));
    const results = await Promise.allSettled(tracks.map((track) => application.session.publish(track)));
    return results.map(({ reason }) => reason?.code ?? "saved");
  });
  assert.deepEqual(codes, [...Array(8).fill("saved"), "too_many_tracks"]);
  await student.waitForPlayback(8);
});

test("a publish above the change rate is rejected, and a later one plays", async () => {
  const [tutor, student] = await fixture.joinPair();
  const code = await tutor.page.evaluate(async () => {
    const { session, localTracks } = application;
    const screen = await application.captureTrack("screen");
    for (let count = 0; count < 400; count++) session.setMuted(localTracks.audio, false);
    return session.publish(screen).catch((error) => error.code);
  });
  assert.equal(code, "rate_limited");
  const publishScreen = async () => {
    const [{ status }] = await Promise.allSettled([application.session.publish(await application.captureTrack("screen"))]);
    return status === "fulfilled";
  };
  await tutor.page.waitForFunction(publishScreen, { polling: 1000 });
  await student.waitForPlayback(3);
  assert.equal(await tutor.countTransports(), 1);
  assert.deepEqual([...tutor.page.errors, ...(await tutor.getRecord()).warnings], []);
});

test("a track shows that the node has paused it", async () => {
  const relay = await fixture.startRelay();
  const [, student] = await fixture.joinPair({ relay });
  const videoId = await student.page.evaluate(() => application.findPlayer("video").track.id);
  for (const trackIds of [[videoId], []]) {
    relay.inspectMessage = (_, { heartbeat, epoch }) => heartbeat && { epoch, paused: { track_ids: trackIds } };
    await student.page.waitForFunction(
      (paused) => application.findPlayer("video").track.paused === paused,
      {},
      trackIds.length > 0,
    );
  }
});

test("a join fails with the cause", async () => {
  await assert.rejects(fixture.joinRoom("tutor", { kinds: [], token: "not-a-jwt" }), /invalid_token/);
  const urlsWithoutNode = [fixture.site.url.replace("http:", "ws:")];
  await assert.rejects(fixture.joinRoom("tutor", { kinds: [], urls: urlsWithoutNode, timeoutMs: 200 }), /join_timeout.* 200 ms/);
});
