/* global application, received, results */

import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

/** Joins without media, and records both kinds of messages in the page's `received`. */
async function joinRoom(identity, options) {
  const participant = await fixture.joinRoom(identity, { kinds: [], ...options });
  await participant.page.evaluate(() => {
    Object.assign(globalThis, { received: { durable: [], lossy: [] }, results: [] });
    application.session.on("message", (message) => received.durable.push(message));
    application.session.on("lossyMessage", (message) => received.lossy.push(message));
  });
  return participant;
}

/** Sends without waiting. Each third message is private to the tutor. */
function startSending({ page }, count) {
  return page.evaluate((count) => {
    for (const end = results.length + count; results.length < end;) {
      const options = results.length % 3 === 0 ? { to: ["tutor"] } : {};
      results.push(application.session.send("chat", String(results.length).padEnd(300, "é"), options));
    }
  }, count);
}

function listDurable({ page }) {
  return page.evaluate(() => received.durable.map(({ sequence, data }) => [sequence, parseInt(data)]));
}

function readHistory({ page }, options) {
  return page.evaluate(async (options) => {
    const messages = await Array.fromAsync(application.session.readHistory(options));
    return messages.map(({ sequence, data }) => [sequence, parseInt(data)]);
  }, options);
}

test("messages arrive once, in order and only at their audience, through an outage and a crash", async (t) => {
  const [relay, classmateRelay] = [await fixture.startRelay(), await fixture.startRelay()];
  const classmateTraffic = [];
  classmateRelay.inspectMessage = (_, message) => void classmateTraffic.push(message);
  const [tutor, student] = [await joinRoom("tutor"), await joinRoom("student", { relay })];
  const classmate = await joinRoom("classmate", { relay: classmateRelay });

  await startSending(student, 40);
  relay.isDown = classmateRelay.isDown = true;
  await startSending(student, 40);
  const { owner } = (await tutor.getRecord()).attachments.at(-1);
  await fixture.cluster.runNodeAction(owner, "kill");
  t.after(() => fixture.cluster.runNodeAction(owner, "restart"));
  relay.isDown = false;
  await startSending(student, 40);
  const sent = (await student.page.evaluate(() => Promise.all(results))).map((sequence, index) => [sequence, index]);
  classmateRelay.isDown = false;

  const sentPublicly = sent.filter(([, index]) => index % 3 !== 0);
  for (const [participant, expected] of [
    [tutor, sent],
    [student, sent],
    [classmate, sentPublicly],
  ]) {
    await waitUntil("every message has arrived", async () => (await listDurable(participant)).length >= expected.length);
    assert.deepEqual(await listDurable(participant), expected);
    assert.deepEqual(await readHistory(participant, { includeLive: true }), expected);
    assert.deepEqual(await readHistory(participant, {}), []);
    await participant.assertContinuity();
  }
  assert.match(JSON.stringify(classmateTraffic), /"data":"1é/);
  assert.doesNotMatch(JSON.stringify(classmateTraffic), /"to":/);
  const late = await joinRoom("late");
  assert.deepEqual(await readHistory(late, { topic: "chat" }), sentPublicly);
  assert.deepEqual(await readHistory(late, { after: sentPublicly.at(-2)[0] }), sentPublicly.slice(-1));
  assert.deepEqual(await readHistory(late, { topic: "board" }), []);
});

test("a lossy message reaches the others only, within its rate and grants", async () => {
  const [tutor, student] = [await joinRoom("tutor"), await joinRoom("student")];
  const sentCount = await student.page.evaluate(
    () => Array.from({ length: 400 }, () => application.session.sendLossy("cursor", "[1,2]")).filter(Boolean).length,
  );
  assert.ok(sentCount >= 149 && sentCount < 400, `${sentCount} were sent`);
  await tutor.page.waitForFunction(() => received.lossy.length > 0);
  assert.deepEqual(await tutor.page.evaluate(() => JSON.parse(JSON.stringify(received.lossy[0]))), {
    from: "student",
    topic: "cursor",
    data: "[1,2]",
  });
  assert.deepEqual(await readHistory(tutor, { includeLive: true }), []);

  await fixture.cluster.moderateRoom("grant", fixture.room, "student", "--publish=", "--send=hand");
  await student.waitForEvent({ type: "grants_changed" });
  await assert.rejects(
    student.page.evaluate(() => application.session.sendLossy("cursor", "")),
    /permission_denied/,
  );
  await assert.rejects(
    student.page.evaluate(() => application.session.send("cursor", "")),
    /permission_denied/,
  );
  assert.deepEqual(await student.page.evaluate(() => received), { durable: [], lossy: [] });
});

test("an invalid message is refused, and the session continues", async () => {
  const student = await joinRoom("student");
  const errors = await student.page.evaluate(async () => {
    const calls = [
      ["chat", "é".repeat(8191)],
      ["chat", "😀".slice(0, 1)],
      ["a topic", "text"],
      ["chat", "text", { to: [] }],
      ["chat", "text", { to: [undefined] }],
      ["chat", "text", { to: "tutor" }],
      ["chat", "text", { recipients: ["tutor"] }],
      ["chat", "text", ["tutor"]],
      ["chat", { text: "text" }],
    ];
    const outcomes = await Promise.allSettled(calls.map((values) => application.session.send(...values)));
    await application.session.send("chat", "7".padEnd(8190, "é"));
    return outcomes.map(({ reason }) => reason?.code ?? reason?.name);
  });
  assert.deepEqual(errors, ["message_too_large", ...Array(4).fill("invalid_message"), ...Array(4).fill("TypeError")]);
  assert.deepEqual(await readHistory(student, { includeLive: true }), [[2, 7]]);
  await student.assertContinuity();
});
