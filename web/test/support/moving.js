/* global application */

import { waitForPairPlayback } from "./fixture.js";
import { waitUntil } from "./wait.js";

/** Exceeds the age of the newest checkpoint and of the negotiation that a standby has, also on a busy machine. */
const STABLE_POLL_COUNT = 10;

export function describeTransport({ page }) {
  return page.evaluate(() => application.describeTransport());
}

/** Waits until a standby other than `previousName` has had a path to each participant for a while. Returns its name and port. */
export async function waitForCoverage(participants, previousName) {
  let stableCount = 0;
  return waitUntil("a standby can continue every transport", async () => {
    const readReport = ({ page }) => page.evaluate(() => ({ name: application.standbyName, ...application.continuation }));
    const reports = await Promise.all(participants.map(readReport));
    const [{ name, candidates }] = reports;
    stableCount = reports.every((report) => report.checked && report.name === name && name !== previousName)
      ? stableCount + 1
      : 0;
    return stableCount >= STABLE_POLL_COUNT && { name, port: Number(candidates[0].split(":").at(-1)) };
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
