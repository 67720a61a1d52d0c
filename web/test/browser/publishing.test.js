/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";

const fixture = useFixture();

test("a track whose publish preceded the join can be published after it", async () => {
  const tutor = await fixture.joinRoom("tutor", { kinds: [] });
  const student = await fixture.openParticipant();
  await student.page.evaluate(() => application.captureTrack("audio"));
  const publishTrack = () => student.page.evaluate(() => application.session.publish(application.localTracks.audio));
  await assert.rejects(publishTrack(), /publish was called before join/);
  await student.join({ ...(await fixture.cluster.fetchCredentials(fixture.room, "student")), kinds: [] });
  await publishTrack();
  await tutor.waitForPlayback(1);
});

test("a first camera whose offer crosses the node's first video keeps a transport that began with audio", async () => {
  const tutor = await fixture.joinRoom("tutor", { kinds: ["audio", "screen_audio"], standby: false });
  const relay = await fixture.startRelay();
  const student = await fixture.joinRoom("student", { kinds: [], standby: false, relay });
  await student.waitForPlayback(2);
  const publishCamera = ({ page }) =>
    page.evaluate(async () => application.session.publish(await application.captureTrack("video")));
  let releaseOffers;
  const [offerSenders, released] = [new Set(), new Promise((resolve) => (releaseOffers = resolve))];
  relay.inspectMessage = (sender, { negotiation }) => {
    if (!negotiation?.offer) return undefined;
    if (offerSenders.add(sender).size === 2) releaseOffers();
    return released;
  };
  await Promise.all([student, tutor].map(publishCamera));
  await Promise.all([student.waitForPlayback(3), tutor.waitForPlayback(1)]);
  await student.assertContinuity();
  assert.equal(await student.countTransports(), 1);
});

test("a stopped source is unpublished, and the application may still unpublish it", async () => {
  const student = await fixture.joinRoom("student", { kinds: ["audio"] });
  await student.page.evaluate(() => application.localTracks.audio.source.stop());
  await student.waitForEvent({ type: "unpublished" });
  await student.page.evaluate(() => application.session.unpublish(application.localTracks.audio));
  assert.deepEqual((await student.getRecord()).warnings, []);
});

test("rejected unmutes leave the source disabled", async () => {
  const relay = await fixture.startRelay();
  const { page } = await fixture.joinRoom("student", { kinds: ["audio"], relay });
  const startUnmutes = () =>
    page.evaluateHandle(() =>
      [1, 2].map(() => application.session.setMuted(application.localTracks.audio, false).catch(({ code }) => code)),
    );
  const assertRejected = async (unmutes, code) => {
    assert.deepEqual(await unmutes.evaluate((outcomes) => Promise.all(outcomes)), [code, code]);
    assert.equal(await page.evaluate(() => application.localTracks.audio.source.enabled), false);
  };
  await page.evaluate(() => application.session.setMuted(application.localTracks.audio, true));

  const releaseMessages = relay.holdNodeMessages();
  await fixture.cluster.moderateRoom("mute", fixture.room, "student", "--kinds=audio");
  const outdatedUnmutes = await startUnmutes();
  releaseMessages();
  await assertRejected(outdatedUnmutes, "muted_by_moderator");

  await page.evaluate(() => application.session.unpublish(application.localTracks.audio));
  await assertRejected(await startUnmutes(), "track_not_found");

  await page.evaluate(() => application.session.close());
  await assertRejected(await startUnmutes(), "closed");
});

/** Reports whether a new track of `kind` starts muted. */
function isNewTrackMuted({ page }, kind) {
  return page.evaluate(async (kind) => (await application.captureTrack(kind)).muted, kind);
}

function setMicrophoneMuted({ page }, track, muted) {
  return page.evaluate((track, muted) => application.session.setMuted(track, muted), track, muted);
}

test("the user's mute applies to the next microphone, and to no other kind, until an unmute", async () => {
  const student = await fixture.joinRoom("student", { kinds: ["audio"] });
  const microphone = await student.page.evaluateHandle(() => application.localTracks.audio);
  for (const muted of [true, false]) {
    await setMicrophoneMuted(student, microphone, muted);
    for (const kind of ["audio", "video", "screen_audio"])
      assert.equal(await isNewTrackMuted(student, kind), muted && kind === "audio");
  }
});

test("without storage, a microphone starts muted after a reload only", async () => {
  const student = await fixture.openParticipant();
  const blockStorage = () =>
    void Object.defineProperty(globalThis, "sessionStorage", {
      get() {
        throw new DOMException("Access is denied for this document", "SecurityError");
      },
    });
  await student.page.evaluate(blockStorage);
  assert.equal(await isNewTrackMuted(student, "audio"), false);
  await student.page.reload();
  await student.page.evaluate(blockStorage);
  await student.loadApplication();
  assert.equal(await isNewTrackMuted(student, "audio"), true);
});
