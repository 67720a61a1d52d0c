/* global application */

import { waitForPairPlayback } from "./fixture.js";
import { waitUntil } from "./wait.js";

/** A browser may restart ICE shortly after it has got a standby, which interrupts the coverage. */
const STABLE_POLL_COUNT = 10;
/** A standby has a second and a passive transport for each client. It counts a room as movable before all have linked to it. */
const PAIR_TRANSPORT_COUNT = 4;

export function describeTransport({ page }) {
  return page.evaluate(() => application.describeTransport());
}

/** Waits until a standby has been able to continue the transports of the cluster's only pair for a while, and returns its name. */
export function waitForCoverage({ cluster }) {
  let stableCount = 0;
  return waitUntil("a standby can continue every transport", async () => {
    const nodes = await cluster.readNodeMetrics();
    const standby = nodes.find((node) => node.rsfu_movable_rooms === 1 && node.rsfu_media_transports === PAIR_TRANSPORT_COUNT);
    stableCount = standby ? stableCount + 1 : 0;
    return stableCount >= STABLE_POLL_COUNT && standby.name;
  });
}

/** Returns a tutor and a student who play each other's audio and video, and allow their transports to move. */
export async function joinMovingPair(fixture, studentOptions) {
  const pair = [
    await fixture.joinRoom("tutor", { movingTransport: true }),
    await fixture.joinRoom("student", { movingTransport: true, ...studentOptions }),
  ];
  await waitForPairPlayback(pair);
  return pair;
}
