/* global application */

import { waitUntil } from "./wait.js";

/** A browser may restart ICE shortly after it has got a standby, which interrupts the coverage. */
const STABLE_DURATION_MS = 1000;
/** A standby has a second and a passive transport for each client. It counts a room as movable before all have linked to it. */
const PAIR_TRANSPORT_COUNT = 4;

export function describeTransport({ page }) {
  return page.evaluate(() => application.describeTransport());
}

/** Waits until a standby has been able to continue the transports of the cluster's only pair for a while, and returns its name. */
export function waitForCoverage({ cluster }) {
  let coveredSince;
  return waitUntil("a standby can continue every transport", async () => {
    const nodes = await cluster.readNodeMetrics();
    const standby = nodes.find((node) => node.rsfu_movable_rooms === 1 && node.rsfu_media_transports === PAIR_TRANSPORT_COUNT);
    coveredSince = standby && (coveredSince ?? Date.now());
    return standby && Date.now() - coveredSince >= STABLE_DURATION_MS && standby.name;
  });
}
