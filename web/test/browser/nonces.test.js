/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { NonceAudit, readRtpHeader } from "../support/nonce-audit.js";
import { waitUntil } from "../support/wait.js";

const LOSS_INTERVAL = 11;
const MIN_LOSS_COUNT = 60;

const fixture = useFixture();
// A move would replace the connection whose counters these tests compare, and with one node no stall causes one.
fixture.devArguments = ["--nodes=1"];

/** Audits both directions of `relay`, and then loses every `LOSS_INTERVAL`-th RTP packet of the browser. */
function startLossAndAudit(relay) {
  const result = { audit: new NonceAudit(), packetCount: 0, lossCount: 0 };
  relay.filterPacket = (sender, packet, nodePort) => {
    result.audit.addPacket(`${sender} on port ${nodePort}`, packet);
    if (sender === "node" || !readRtpHeader(packet) || ++result.packetCount % LOSS_INTERVAL !== 0) return true;
    result.lossCount++;
    return false;
  };
  return result;
}

/** Returns the totals of the video that `participant` sends. */
function readVideoTotals(participant) {
  return participant.page.evaluate(async () => {
    const totals = { nackCount: 0, pliCount: 0, layerCount: 0 };
    for (const stats of (await application.listSendingConnections()[0].getStats()).values()) {
      if (stats.type !== "outbound-rtp" || stats.kind !== "video") continue;
      totals.nackCount += stats.nackCount;
      totals.pliCount += stats.pliCount;
      if (stats.packetsSent > 0) totals.layerCount++;
    }
    return totals;
  });
}

/** Joins a tutor through a relay after a student, so that the node's sections precede those of the tutor's tracks. */
async function joinTutorAndStudent(prepareTutor) {
  const [relay, student] = [await fixture.startRelay(), await fixture.joinRoom("student", { standby: false })];
  const tutor = await fixture.joinRoom("tutor", { relay, standby: false, kinds: [] });
  await tutor.waitForPlayback(2);
  await tutor.page.evaluate(prepareTutor);
  await tutor.page.evaluate(async () => {
    await application.session.publish(await application.captureTrack("audio"));
    await application.session.publish(await application.captureTrack("video", { width: 640, height: 360, frameRate: 30 }));
  });
  await student.waitForPlayback(2);
  return { relay, tutor, student };
}

test("lost uplink packets are repaired without a keyframe, and no nonce has two packets", async () => {
  const { relay, tutor, student } = await joinTutorAndStudent(() => {});
  const before = await readVideoTotals(tutor);
  const loss = startLossAndAudit(relay);
  await waitUntil(`${MIN_LOSS_COUNT} packets are lost`, () => loss.lossCount >= MIN_LOSS_COUNT);
  await student.waitForPlayback(2);

  assert.deepEqual(loss.audit.reusedKeys, []);
  const after = await readVideoTotals(tutor);
  assert.ok(after.nackCount - before.nackCount >= 10, JSON.stringify({ before, after }));
  // A switch of layers needs a keyframe too.
  assert.ok(after.pliCount - before.pliCount <= 4, JSON.stringify({ before, after }));
});

test("a page that offers no RTX gets keyframe requests instead of NACKs", async () => {
  const { relay, tutor, student } = await joinTutorAndStudent(() => {
    const { setCodecPreferences } = RTCRtpTransceiver.prototype;
    RTCRtpTransceiver.prototype.setCodecPreferences = function (codecs) {
      const codecsWithoutRtx = codecs.filter(({ mimeType }) => mimeType !== "video/rtx");
      setCodecPreferences.call(this, codecsWithoutRtx);
    };
  });
  const before = await readVideoTotals(tutor);
  const loss = startLossAndAudit(relay);
  await waitUntil(`${MIN_LOSS_COUNT} packets are lost`, () => loss.lossCount >= MIN_LOSS_COUNT);
  relay.filterPacket = () => true;
  await student.waitForPlayback(2);

  assert.deepEqual(loss.audit.reusedKeys, []);
  const after = await readVideoTotals(tutor);
  assert.equal(after.nackCount, 0);
  assert.ok(after.pliCount > before.pliCount);
});
