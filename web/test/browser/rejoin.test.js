/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture("--resume-window=2s");

/** Returns a tutor, and a student who has `getToken` and is behind a relay. */
async function joinLesson() {
  const tutor = await fixture.joinRoom("tutor");
  const [relay, student] = [await fixture.startRelay(), await fixture.openParticipant()];
  const backend = { isAvailable: true };
  await student.page.exposeFunction("fetchToken", async () => {
    if (!backend.isAvailable) throw new Error("the lesson is over");
    return (await fixture.cluster.fetchCredentials(fixture.room, "student")).token;
  });
  const urls = (await fixture.cluster.fetchCredentials(fixture.room, "student")).urls.map((url) => relay.rewriteUrls(url));
  await student.page.evaluate((urls) => {
    application.session.on("rejoined", () => (application.record.hasRejoined = true));
    return application.join({ urls, kinds: ["audio", "video"], getToken: () => globalThis.fetchToken(), timeoutMs: 60_000 });
  }, urls);
  await Promise.all([tutor.waitForPlayback(2), student.waitForPlayback(2)]);
  return { tutor, student, relay, backend };
}

/** Cuts the student off until its session has expired and `duringAbsence` has run. */
async function expireStudent({ tutor, relay }, duringAbsence) {
  relay.isDown = true;
  await tutor.waitForEvent({ type: "left", identity: "student", reason: "session_expired" });
  await duringAbsence();
  relay.changeAddress();
  relay.isDown = false;
}

test("an expired session joins again with its tracks, mutes, subscriptions and elements", async () => {
  const lesson = await joinLesson();
  const { tutor, student } = lesson;
  const guest = await fixture.joinRoom("guest", { kinds: [] });
  await student.page.evaluate(() => application.session.setSubscribed(application.findPlayer("audio").track, false));
  await expireStudent(lesson, async () => {
    await guest.page.evaluate(() => application.session.leave());
    await student.page.evaluate(() => void application.session.setMuted(application.localTracks.audio, true).catch(() => {}));
  });
  await waitUntil("the student has rejoined", async () => (await student.getRecord()).hasRejoined);
  await Promise.all([tutor.waitForPlayback(1), student.waitForPlayback(1)]);
  const describeRoom = () => ({
    identities: [...application.session.participants.keys()],
    tracks: [...application.players.values()].map(({ track }) => [track.kind, track.muted, track.subscribed].join()),
  });
  assert.deepEqual(await tutor.page.evaluate(describeRoom), {
    identities: ["student"],
    tracks: ["audio,true,true", "video,false,true"],
  });
  assert.deepEqual(await student.page.evaluate(describeRoom), {
    identities: ["tutor"],
    tracks: ["audio,false,false", "video,false,true"],
  });
  await student.page.evaluate(() => application.session.setMuted(application.localTracks.audio, false));
  await tutor.waitForPlayback(2);
  const { publishedTrackIds, warnings } = await student.getRecord();
  assert.deepEqual([publishedTrackIds.length, ...warnings, ...student.page.errors], [2]);
});

for (const [name, expectedCode, duringAbsence] of [
  ["a removal", "token_revoked", () => fixture.cluster.moderateRoom("remove", fixture.room, "student")],
  ["the closing of the room", "token_revoked", () => fixture.cluster.moderateRoom("close", fixture.room)],
  ["a ban", "banned", () => fixture.cluster.moderateRoom("ban", fixture.room, "student")],
  ["a join on another device", "session_replaced", () => fixture.joinRoom("student", { kinds: [] })],
  ["a failure of getToken", "token_unavailable", ({ backend }) => (backend.isAvailable = false)],
]) {
  test(`an expired session ends with ${expectedCode} after ${name}`, async () => {
    const lesson = await joinLesson();
    await expireStudent(lesson, () => duringAbsence(lesson));
    assert.equal(await waitUntil("the session ends", async () => (await lesson.student.getRecord()).endCode), expectedCode);
  });
}
