/* global application */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { IS_FIREFOX } from "../support/browser.js";
import { RSFU_BINARY } from "../support/cluster.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const CLASSMATE_COUNT = 39;
const CHANGE_COUNT = CLASSMATE_COUNT * 10;
/** Two frame intervals of the scenario's video. */
const PACKET_INTERVAL_MS = 1000;

const fixture = useFixture();

/**
 * Returns the packet count of every unmuted track, by id. The simulated payloads cannot be decoded, and in Firefox a
 * track takes a reused receiver only at its first decoded frame. There the receivers come from the owner's offer.
 */
function countPackets(participant) {
  return participant.page.evaluate(async (isFirefox) => {
    const getOfferedStats = async ({ id }) => {
      const transceiver = application.connections[0]
        .getTransceivers()
        .find(({ mid }) => application.ownerOffer.tracks[mid] === id);
      return [...((await transceiver?.receiver.getStats())?.values() ?? [])].find(({ type }) => type === "inbound-rtp") ?? {};
    };
    const getStats = (player) =>
      isFirefox && player.element.localName === "video" ? getOfferedStats(player.track) : player.getInboundStats();
    const players = [...application.players.values()].filter(({ track }) => !track.muted);
    const entries = players.map(async (player) => [player.track.id, (await getStats(player)).packetsReceived ?? 0]);
    return Object.fromEntries(await Promise.all(entries));
  }, IS_FIREFOX);
}

test("a browser in a room of 40 follows a change storm and then receives every track", async (context) => {
  fixture.room = "storm-class-0";
  // The page counts the changes as events, so it must be in the room before the first one.
  const student = await fixture.joinRoom("student", { kinds: [] });
  const { urls } = await fixture.cluster.fetchCredentials(fixture.room, "student");
  const flags = [`--url=${urls}`, `--key-file=${fixture.cluster.directory}/key`, "--room-prefix=storm-"];
  const loadRun = promisify(execFile)(RSFU_BINARY, ["load", "run", join(import.meta.dirname, "storm.yaml"), ...flags]);
  context.after(() => loadRun.child.kill());

  const countChanges = () => application.record.events.filter((event) => event.request_id && event.type !== "left").length;
  await waitUntil("every change has arrived", async () => (await student.page.evaluate(countChanges)) >= CHANGE_COUNT, 60_000);
  await waitUntil("every unmuted track receives packets", async () => {
    const earlierCounts = await countPackets(student);
    await sleep(PACKET_INTERVAL_MS);
    const counts = Object.entries(await countPackets(student));
    return counts.length > 0 && counts.every(([trackId, count]) => count > earlierCounts[trackId]);
  });
  assert.equal(await student.page.evaluate(() => application.session.participants.size), CLASSMATE_COUNT);

  assert.match((await loadRun).stdout, / 0 violations/);
  const { warnings, states } = await student.getRecord();
  assert.deepEqual([...student.page.errors, ...warnings], []);
  assert.equal(states.at(-1), "connected");
  assert.equal(await student.countTransports(), 1);
});
