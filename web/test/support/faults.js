import { waitForPairPlayback } from "./fixture.js";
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
export async function measureOwnerFault({ cluster, room }, pair, action) {
  const { owner, epoch } = await cluster.getRoom(room);
  const startTime = Date.now();
  await cluster.runNodeAction(owner, action);
  for (const participant of pair) {
    await waitUntil("the room has moved", async () => (await participant.getRecord()).attachments.at(-1).epoch > epoch);
  }
  await waitForPairPlayback(pair);
  const gaps = await measureGaps(pair, startTime);
  if (action !== "restart") await cluster.runNodeAction(owner, action === "pause" ? "resume" : "restart");
  return gaps;
}
