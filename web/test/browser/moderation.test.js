/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

function listSentKinds({ page }) {
  return page.evaluate(() =>
    application
      .listSendingConnections()
      .flatMap((connection) => connection.getSenders())
      .flatMap(({ track }) => track?.kind ?? []),
  );
}

function getPublishGrant({ page }) {
  return page.evaluate(() => application.session.grants.publish);
}

test("a moderator's mute, change of grants and ban stop the browser from sending", async () => {
  const [tutor, student] = await fixture.joinPair();
  const moderateStudent = (action, ...flags) => fixture.cluster.moderateRoom(action, fixture.room, "student", ...flags);

  await moderateStudent("mute", "--kinds=audio");
  await student.page.waitForFunction(() => application.localTracks.audio.muted);
  assert.deepEqual(await listSentKinds(student), ["video"]);
  await student.page.evaluate(() => application.session.setMuted(application.localTracks.audio, false));
  await tutor.waitForPlayback(2);

  await moderateStudent("grant", "--publish=audio");
  await student.waitForEvent({ type: "grants_changed" });
  assert.deepEqual(await getPublishGrant(student), ["audio"]);
  assert.deepEqual(await getPublishGrant(tutor), ["audio", "video", "screen", "screen_audio"]);
  assert.deepEqual(await listSentKinds(student), ["audio"]);
  await tutor.waitForPlayback(1);

  await moderateStudent("ban");
  assert.equal(await waitUntil("the session ends", async () => (await student.getRecord()).endCode), "banned");
});

test("a moderator's mute holds in the next room, for the same camera and for a microphone that was not published", async () => {
  const student = await fixture.joinRoom("student", { kinds: ["video"] });
  await fixture.cluster.moderateRoom("mute", fixture.room, "student", "--kinds=audio,video");
  await student.waitForEvent({ type: "moderator_muted" });
  const credentials = await fixture.cluster.fetchCredentials(`${fixture.room}-breakout`, "student");
  const mutes = await student.page.evaluate(async ({ token, urls }) => {
    const { LocalTrack, Session } = await import("@wovenleaf/rsfu");
    await application.session.leave();
    const tracks = [new LocalTrack(application.localTracks.video.source), await application.captureTrack("audio")];
    await new Session().join({ token, urls, tracks });
    return tracks.map(({ muted }) => muted);
  }, credentials);
  assert.deepEqual(mutes, [true, true]);
});
