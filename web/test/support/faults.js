import { waitForPairPlayback } from "./fixture.js";
import { waitUntil } from "./wait.js";

/** Returns the longest gaps in the playback of `participants` since `startTime`, in ms. */
export async function measureGaps(participants, startTime) {
  const tracks = (await Promise.all(participants.map((participant) => participant.describePlayback(startTime)))).flat();
  const findLongestGap = (kind) => Math.max(...tracks.filter((track) => track.kind === kind).map((track) => track.longestGapMs));
  return { videoMs: findLongestGap("video"), audioMs: findLongestGap("audio") };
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
