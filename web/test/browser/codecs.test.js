/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { measureOwnerFault } from "../support/faults.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

/** This gives two layers. The low frame rate leaves a busy machine the CPU time for them. */
const CAMERA = { width: 640, height: 360, frameRate: 15 };
const [H264, VP8] = ["video/H264", "video/VP8"];

const fixture = useFixture();

/** Joins with a camera, in a page for which `preparePage` has run. */
async function joinWith(identity, preparePage, { relay, ...options } = {}) {
  const participant = await fixture.openParticipant();
  await participant.page.evaluate(preparePage);
  const { token, urls } = await fixture.cluster.fetchCredentials(fixture.room, identity);
  await participant.join({
    token,
    urls: urls.map((url) => relay?.rewriteUrls(url) ?? url),
    kinds: ["video"],
    camera: CAMERA,
    ...options,
  });
  return participant;
}

function emulatePhone() {
  Object.defineProperty(navigator, "userAgent", { value: `${navigator.userAgent} Android` });
}

function removeH264() {
  const { getCapabilities } = RTCRtpReceiver;
  RTCRtpReceiver.getCapabilities = (kind) => ({
    codecs: getCapabilities(kind).codecs.filter(({ mimeType }) => mimeType !== "video/H264"),
  });
}

/** Waits until `subscriber` decodes new frames of the camera of `identity`, in this format. */
async function waitForFormat(subscriber, identity, expectedMimeType, expectedHeight) {
  const readFormat = async (identity) => {
    const [track] = application.session.participants.get(identity)?.tracks.values() ?? [];
    const report = await track?.getStats();
    const { codecId, frameHeight, framesDecoded } =
      [...(report?.values() ?? [])].find(({ type }) => type === "inbound-rtp") ?? {};
    return { mimeType: report?.get(codecId)?.mimeType, frameHeight, framesDecoded };
  };
  let format, previous;
  await waitUntil(`${identity} plays as ${expectedMimeType} with ${expectedHeight} rows`, async () => {
    [previous, format] = [format, await subscriber.page.evaluate(readFormat, identity)];
    const hasFormat = format.mimeType === expectedMimeType && (!expectedHeight || format.frameHeight === expectedHeight);
    return hasFormat && format.framesDecoded > previous?.framesDecoded;
  }).catch(({ message }) => assert.fail(`${message}: ${JSON.stringify(format)}`));
}

test("a phone's H.264 camera changes its layer, and survives a change of address, a crash and a drain", async () => {
  const relay = await fixture.startRelay();
  const phone = await joinWith("phone", emulatePhone, { relay });
  // Without a standby, each move is a cold resume.
  const laptop = await joinWith("laptop", () => undefined, { standby: false });
  const pair = [phone, laptop];
  const waitForVideos = async (height) => {
    await Promise.all([
      waitForFormat(laptop, "phone", H264, height),
      waitForFormat(phone, "laptop", VP8),
      phone.waitForStandby(),
    ]);
    await Promise.all(pair.map((participant) => participant.waitForPlayback(1)));
  };
  await phone.setVideoStyle("width: 160px; height: 90px");
  for (const height of [180, 360]) {
    await laptop.setVideoStyle(`height: ${height}px`);
    await waitForVideos(height);
  }
  relay.changeAddress();
  await waitForVideos(360);
  for (const action of ["kill", "restart"]) {
    await measureOwnerFault(fixture, pair, action, 1);
    await waitForVideos(360);
  }
  for (const participant of pair) await participant.assertContinuity();
});

test("a phone falls back to VP8 for a subscriber without H.264, in the elements that already play it", async () => {
  const [phone, laptop] = [await joinWith("phone", emulatePhone), await joinWith("laptop", () => undefined, { kinds: [] })];
  await waitForFormat(laptop, "phone", H264);
  const latecomer = await joinWith("latecomer", removeH264, { kinds: [] });
  for (const subscriber of [latecomer, laptop]) {
    await waitForFormat(subscriber, "phone", VP8);
    await subscriber.waitForPlayback(1);
  }
  assert.equal(await latecomer.page.evaluate(() => application.findPlayer("video").track.decodable), true);
  for (const participant of [phone, laptop, latecomer]) await participant.assertContinuity();
});

test("a subscriber is told of a track that it cannot decode and that cannot fall back, and plays the others", async () => {
  const phone = await fixture.openParticipant();
  await phone.page.evaluate(emulatePhone);
  await phone.page.evaluate(() => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (text) {
      send.call(this, text.replace('"can_fall_back":true', '"can_fall_back":false'));
    };
  });
  await phone.join({ ...(await fixture.cluster.fetchCredentials(fixture.room, "phone")), camera: CAMERA });
  const subscriber = await joinWith("subscriber", removeH264, { kinds: [] });
  await joinWith("laptop", () => undefined);
  await Promise.all([waitForFormat(subscriber, "laptop", VP8), subscriber.waitForSound()]);
  const listUndecodable = () =>
    [...application.players.values()].flatMap(({ track }) =>
      track.decodable ? [] : `${track.participant.identity} ${track.kind}`,
    );
  assert.deepEqual(await subscriber.page.evaluate(listUndecodable), ["phone video"]);
  assert.deepEqual(await phone.page.evaluate(listUndecodable), []);
  assert.deepEqual((await subscriber.getRecord()).states, ["connected"]);
  await subscriber.assertContinuity();
});
