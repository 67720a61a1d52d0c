/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

/** Returns the sorted identities whose audio has a receiver that gets packets. */
function listHeard(participant) {
  return participant.page.evaluate(async () => {
    const countPackets = async (track) =>
      [...((await track.getStats())?.values() ?? [])].find(({ type }) => type === "inbound-rtp")?.packetsReceived ?? 0;
    const heard = [];
    for (const { identity, tracks } of application.session.participants.values()) {
      for (const track of tracks.values()) {
        const earlierCount = await countPackets(track);
        await new Promise((resolve) => setTimeout(resolve, 100));
        if ((await countPackets(track)) > earlierCount) heard.push(identity);
      }
    }
    return heard.sort();
  });
}

function waitUntilHeard(participant, expected) {
  return waitUntil(`exactly ${expected} are heard`, async () => String(await listHeard(participant)) === String(expected));
}

function describeGroups(participant) {
  return participant.page.evaluate(() => [
    application.session.group,
    ...[...application.session.participants.values()]
      .map((other) => `${other.identity} ${other.group} ${other.receivable}`)
      .sort(),
  ]);
}

test("groups separate audio and messages on the same connections, through a crash, and the tutor visits and addresses all", async () => {
  const ada = await fixture.joinRoom("ada", { kinds: ["audio"] });
  const bob = await fixture.joinRoom("bob", { kinds: ["audio"] });
  const tutor = await fixture.joinRoom("tutor", { kinds: ["audio"] });
  await fixture.cluster.moderateRoom("grant", fixture.room, "tutor", "--publish=audio", "--send=*", "--groups=*");
  await waitUntilHeard(ada, ["bob", "tutor"]);

  await fixture.cluster.moderateRoom("assign", fixture.room, "red=ada", "blue=bob");
  await ada.waitForEvent({ type: "groups" });
  assert.deepEqual(await describeGroups(ada), ["red", "bob blue false", "tutor main false"]);
  assert.deepEqual(await listHeard(ada), []);
  await ada.page.evaluate(() => application.session.send("chat", "in red"));
  await assert.rejects(
    ada.page.evaluate(() => application.session.send("chat", "answer", { to: ["bob"] })),
    /not_in_group/,
  );
  await assert.rejects(
    ada.page.evaluate(() => application.session.enterGroup("blue")),
    /permission_denied/,
  );

  await tutor.page.evaluate(() => application.session.enterGroup("red"));
  await waitUntilHeard(ada, ["tutor"]);
  const readHistory = async () =>
    (await Array.fromAsync(application.session.readHistory({ includeLive: true }))).map(({ data }) => data);
  assert.deepEqual(await tutor.page.evaluate(readHistory), ["in red"]);

  const { owner, epoch } = await fixture.cluster.getRoom(fixture.room);
  await fixture.cluster.runNodeAction(owner, "kill");
  await tutor.page.evaluate(() => application.session.enterGroup("*"));
  await bob.waitForEpochAfter(epoch);
  await waitUntilHeard(bob, ["tutor"]);
  await waitUntilHeard(tutor, []);
  assert.deepEqual(await bob.page.evaluate(readHistory), []);
  for (const participant of [ada, bob, tutor]) await participant.assertContinuity();
});
