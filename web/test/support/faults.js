/* global application */

import { waitUntil } from "./wait.js";

/**
 * Returns the longest gaps in the playback of `participants` since `startTime`, in ms. `videoMs` is between two frame
 * callbacks, and so an upper bound. `videoFreezeMs` subtracts the frames that were presented in between.
 */
export async function measureGaps(participants, startTime) {
  const tracks = (await Promise.all(participants.map((participant) => participant.describePlayback(startTime)))).flat();
  const findMaximum = (kind, field) => Math.max(...tracks.filter((track) => track.kind === kind).map((track) => track[field]));
  return {
    videoMs: findMaximum("video", "longestGapMs"),
    videoFreezeMs: findMaximum("video", "longestFreezeMs"),
    audioMs: findMaximum("audio", "longestGapMs"),
  };
}

/** Applies `action` to the owner of the fixture's room, waits until `pair` plays through another node, and repairs the node. */
export async function measureOwnerFault({ cluster, room }, pair, action, trackCount = 2) {
  const { owner, epoch } = await cluster.getRoom(room);
  const startTime = Date.now();
  await cluster.runNodeAction(owner, action);
  for (const participant of pair) await participant.waitForEpochAfter(epoch);
  await Promise.all(pair.map((participant) => participant.waitForPlayback(trackCount)));
  const gaps = await measureGaps(pair, startTime);
  await repairNode(cluster, owner, action);
  return gaps;
}

/** Returns the time from `action` on the owner until a subscriber decodes a 720p camera from the next node, in ms. */
export async function measureResolutionRestore(fixture, action) {
  const tutor = await fixture.joinRoom("tutor", { kinds: ["video"], camera: { width: 1280, height: 720, frameRate: 10 } });
  const student = await fixture.joinRoom("student", { kinds: [] });
  await student.setVideoStyle("height: 720px");
  await student.waitForPlayback(1);
  for (const participant of [tutor, student]) await participant.waitForStandby();
  await waitUntil("the standby has the estimate", () =>
    tutor.page.evaluate(() => /start-bitrate=\d{4}/.test(application.connections.at(-1).remoteDescription.sdp)),
  );
  const { trackIdentifier: previousTrackId } = await student.getInboundStats("video");
  const { owner } = await fixture.cluster.getRoom(fixture.room);
  const startTime = Date.now();
  const finished = fixture.cluster.runNodeAction(owner, action);
  await waitUntil(
    "720p plays from the next node",
    async () => {
      const { trackIdentifier, frameHeight } = await student.getInboundStats("video");
      return trackIdentifier !== previousTrackId && frameHeight === 720;
    },
    40_000,
  );
  const restoreMs = Date.now() - startTime;
  await finished;
  await repairNode(fixture.cluster, owner, action);
  return restoreMs;
}

async function repairNode(cluster, node, action) {
  if (action !== "restart") await cluster.runNodeAction(node, action === "pause" ? "resume" : "restart");
}
