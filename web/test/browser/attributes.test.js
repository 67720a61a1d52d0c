/* global application */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { after, test } from "node:test";

import { createBackend } from "../../examples/backend.js";
import { RSFU_BINARY } from "../support/cluster.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const STUDENT = "ada/é?";

// The example backend signs this file's tokens. The nodes need its URL before it can have their secrets.
let handleRequest = (_, response) => response.writeHead(503).end();
const server = createServer((request, response) => handleRequest(request, response)).listen(0, "127.0.0.1");
await once(server, "listening");
after(() => server.close().closeAllConnections());
const backendUrl = `http://127.0.0.1:${server.address().port}`;
const fixture = useFixture(`--webhook-url=${backendUrl}/webhooks`);
const webhooks = new Map();

function runRsfu(...commandArguments) {
  return execFileSync(RSFU_BINARY, [...commandArguments, `--key-file=${fixture.cluster.directory}/key`], {
    encoding: "utf8",
  }).trim();
}

async function startBackend() {
  handleRequest = createBackend({
    signalingUrls: (await fixture.cluster.fetchCredentials(fixture.room, "any")).urls,
    tokenKey: (await readFile(`${fixture.cluster.directory}/key`, "utf8")).trim(),
    adminUrls: [fixture.cluster.adminUrl],
    adminToken: runRsfu("secret", "admin"),
    webhookSecret: runRsfu("secret", "webhook"),
    findUser: ({ headers: { role } }) =>
      role && { identity: role === "tutor" ? "grace" : STUDENT, name: role, role, room: fixture.room },
    handleWebhook: (id, webhook) => webhooks.set(id, webhook),
  });
}

function callBackend(path, role = "", body = undefined) {
  return fetch(`${backendUrl}${path}`, { method: "POST", headers: { role }, body });
}

async function joinAs(role, options) {
  const participant = await fixture.openParticipant();
  await participant.join({ ...(await (await callBackend("/token", role)).json()), kinds: [], ...options });
  return participant;
}

function waitForWebhook(type) {
  const findWebhook = () => [...webhooks.values()].find((webhook) => webhook.type === type && webhook.data.room === fixture.room);
  return waitUntil(`${type} arrives`, findWebhook);
}

test("the example backend signs tokens, moderates for a tutor only, and accepts only signed webhooks", async () => {
  await startBackend();
  const student = await joinAs("student", { kinds: ["audio"] });
  const mutePath = `/mute?identity=${encodeURIComponent(STUDENT)}`;
  for (const [path, role, status] of [
    ["/token", "", 401],
    ["/webhooks", "", 401],
    [mutePath, "student", 403],
    ["/remove?identity=..", "tutor", 400],
    [mutePath, "tutor", 200],
  ]) {
    assert.equal((await callBackend(path, role)).status, status, path);
  }
  await student.waitForEvent({ type: "moderator_muted", identity: STUDENT });
  assert.equal((await waitForWebhook("track.muted")).data.muted_by, "moderator");
  const groups = JSON.stringify({ red: [STUDENT] });
  for (const [role, body, status] of [
    ["student", groups, 403],
    ["tutor", "{", 400],
    ["tutor", '{"not a name": []}', 400],
    ["tutor", groups, 200],
  ]) {
    assert.equal((await callBackend("/groups", role, body)).status, status, body);
  }
  const { group_changes: changes } = (await waitForWebhook("groups.changed")).data;
  assert.deepEqual(changes, [{ identity: STUDENT, group: "red", previous_group: "main" }]);
  assert.equal((await callBackend("/close", "tutor")).status, 200);
  assert.equal((await waitForWebhook("room.finished")).data.reason, "room_closed");
});

test("attributes and the recording mark survive a crash, and a role cannot be forged", async (t) => {
  await startBackend();
  const [tutor, student] = [await joinAs("tutor"), await joinAs("student")];
  const describeView = ({ page }) =>
    page.evaluate(() => {
      const { profile, participants, roomAttributes, isRecording } = application.session;
      const people = [profile, ...participants.values()].map(({ name, attributes }) => [name, { ...attributes }]);
      return { people: Object.fromEntries(people), room: { ...roomAttributes }, isRecording };
    });
  const forgeRole = () => application.session.setAttributes({ hand: "up", role: "tutor" }).catch(({ code }) => code);
  assert.equal(await student.page.evaluate(forgeRole), "permission_denied");
  const token = runRsfu("token", `--room=${fixture.room}`, "--identity=recorder", "--kind=recorder");
  await (
    await fixture.openParticipant()
  ).join({ ...(await fixture.cluster.fetchCredentials(fixture.room, "any")), token, kinds: [] });
  await student.page.evaluate(() => application.session.setAttributes({ hand: "up" }));

  const { owner } = (await tutor.getRecord()).attachments.at(-1);
  await fixture.cluster.runNodeAction(owner, "kill");
  t.after(() => fixture.cluster.runNodeAction(owner, "restart"));
  const sequence = await tutor.page.evaluate(() => application.session.changeAttributes({ room: { board: "1" } }));
  await student.waitForEvent({ sequence });
  const expected = {
    people: { tutor: { role: "tutor" }, student: { role: "student", hand: "up" } },
    room: { board: "1" },
    isRecording: true,
  };
  for (const participant of [tutor, student]) {
    assert.deepEqual(await describeView(participant), expected);
    assert.doesNotMatch(JSON.stringify((await participant.getRecord()).events), /recorder/);
  }
  assert.deepEqual(await describeView(await joinAs("student")), expected, "the session that replaces another keeps its hand");
});
