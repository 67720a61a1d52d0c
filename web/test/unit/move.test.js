import assert from "node:assert/strict";
import { test } from "node:test";

import { createClient, stepClient } from "../../dist/src/state/client.js";
import { TraceRunner } from "../support/trace-runner.js";

const [OWNER, STANDBY] = [1, 2];
const MOVE = { transport_id: OWNER, version: 7 };
const CONTINUES = { transport_id: OWNER, candidates: ["192.0.2.2:5000"], checked: true };

function buildWelcome(url, transportId) {
  const participants = [{ identity: "alice", tracks: [{ id: "microphone", kind: "audio" }] }];
  return {
    identity: "alice",
    transport_id: transportId,
    node: { url },
    sequence: 1,
    participants,
    capabilities: ["moving_transport"],
    fallback_urls: ["ws://standby"],
  };
}

function receiveMessage(client, generation, message) {
  return stepClient(client, client.now + 10, [{ type: "received", generation, message }]);
}

function listMediaEffects(effects, type) {
  return effects.flatMap(({ media }) => (media?.type === type ? media : []));
}

function listSent(effects, field) {
  return effects.flatMap(({ socket }) => (socket?.message?.[field] ? [[socket.generation, socket.message[field]]] : []));
}

/** Returns a client with both links, and the effects of the standby's welcome. */
function createLinkedClient() {
  const client = createClient({ ...new TraceRunner().client.config, movesTransport: true }, 0);
  stepClient(client, 0, []);
  stepClient(client, 0, [{ type: "opened", generation: OWNER }]);
  receiveMessage(client, OWNER, {
    epoch: 10,
    welcome: { ...buildWelcome("ws://owner", OWNER), link: { url: "ws://standby", urgent: true } },
  });
  receiveMessage(client, OWNER, { epoch: 10, negotiation: { offer: { id: 1, sdp: "v=0\r\no=- 1 7 IN IP4 0.0.0.0\r\n" } } });
  stepClient(client, client.now, [
    { type: "pathChanged", transportId: OWNER, state: "connected" },
    { type: "opened", generation: STANDBY },
  ]);
  return [client, receiveMessage(client, STANDBY, { welcome: buildWelcome("ws://standby", STANDBY) })];
}

test("the standby learns the version of the owner's transport, which gets the standby's candidates while they are offered", () => {
  const [client, effects] = createLinkedClient();
  assert.deepEqual(listSent(effects, "ping").find(([generation]) => generation === STANDBY)[1].movable, MOVE);
  const listReports = (heartbeat) =>
    listMediaEffects(receiveMessage(client, STANDBY, { heartbeat }), "setStandby").map(({ standby }) => standby);
  assert.deepEqual(listReports({ continues: CONTINUES }), [{ candidates: CONTINUES.candidates, isChecked: true }]);
  assert.deepEqual(listReports({ continues: CONTINUES }), []);
  assert.deepEqual(listReports({}), [{ candidates: [], isChecked: false }]);
});

test("a move keeps the sending transport and the state, and closes the previous link only after the new owner's welcome", () => {
  const [client] = createLinkedClient();
  receiveMessage(client, STANDBY, { heartbeat: { continues: CONTINUES } });
  const effects = receiveMessage(client, STANDBY, { move: MOVE });
  assert.deepEqual(listSent(effects, "moved"), [[STANDBY, MOVE]]);
  assert.deepEqual(listMediaEffects(effects, "setStandby"), []);
  assert.deepEqual(
    listMediaEffects(receiveMessage(client, OWNER, { epoch: 10, negotiation: { offer: { id: 2, sdp: "" } } }), "negotiate"),
    [],
  );
  assert.ok(client.primary);
  effects.push(...receiveMessage(client, STANDBY, { heartbeat: { activation: { epoch: 10, number: 1 } } }));
  effects.push(...receiveMessage(client, STANDBY, { epoch: 11, welcome: buildWelcome("ws://standby", OWNER) }));
  assert.deepEqual([...client.links.keys()], ["ws://standby"]);
  assert.ok(listMediaEffects(effects, "selectTransports").every(({ selection }) => selection.sendId === OWNER));
  assert.ok(listMediaEffects(effects, "closeTransport").every(({ transportId }) => transportId !== OWNER));
  assert.deepEqual([client.selection, client.state], [{ sendId: OWNER, primaryId: OWNER }, "connected"]);
  assert.ok(effects.every(({ session }) => session?.type !== "stateChanged"));
});

test("after a planned move the previous owner is dialed as the standby without a delay, but only once", () => {
  const [client] = createLinkedClient();
  const listDialedUrls = (effects) => effects.flatMap(({ socket }) => socket?.url ?? []);
  receiveMessage(client, STANDBY, { move: MOVE });
  const welcome = { ...buildWelcome("ws://standby", OWNER), link: { url: "ws://owner" } };
  assert.deepEqual(listDialedUrls(receiveMessage(client, STANDBY, { epoch: 11, welcome })), ["ws://owner"]);
  assert.deepEqual(
    listDialedUrls(stepClient(client, client.now + 10, [{ type: "closed", generation: client.lastGeneration }])),
    [],
  );
});

test("a move with another version discards both transports", () => {
  const [client] = createLinkedClient();
  const effects = receiveMessage(client, STANDBY, { move: { ...MOVE, version: 6 } });
  assert.deepEqual([listSent(effects, "moved"), client.links.size], [[], 0]);
});

for (const [cause, input] of Object.entries({
  "reverses the move": {
    type: "received",
    generation: OWNER,
    message: { epoch: 11, welcome: buildWelcome("ws://owner", OWNER) },
  },
  "outlives the standby": { type: "closed", generation: STANDBY },
})) {
  test(`an owner that ${cause} is asked for a new transport`, () => {
    const [client] = createLinkedClient();
    receiveMessage(client, STANDBY, { move: MOVE });
    stepClient(client, client.now + 10, [input]);
    assert.ok(!client.links.has("ws://owner"));
    const { generation } = client.attempts.find(({ url }) => url === "ws://owner");
    const [[, hello]] = listSent(stepClient(client, client.now, [{ type: "opened", generation }]), "hello");
    assert.equal(hello.resume.transport_id, undefined);
  });
}

test("a crashed owner's transport is kept for a move that follows the welcome of a resume", () => {
  const [client] = createLinkedClient();
  stepClient(
    client,
    client.now + 10,
    [OWNER, STANDBY].map((generation) => ({ type: "closed", generation })),
  );
  for (let stepCount = 0; stepCount < 8; stepCount++) stepClient(client, client.now + 50, []);
  const { generation } = client.attempts.find(({ url }) => url === "ws://standby");
  stepClient(client, client.now, [{ type: "opened", generation }]);
  receiveMessage(client, generation, { epoch: 11, welcome: buildWelcome("ws://standby", STANDBY) });
  stepClient(client, client.now, []);
  assert.deepEqual(listSent(receiveMessage(client, generation, { epoch: 11, move: MOVE }), "moved"), [[generation, MOVE]]);
});
