import assert from "node:assert/strict";
import { test } from "node:test";

import { createClient, stepClient } from "../../dist/src/state/client.js";
import { TraceRunner } from "../support/trace-runner.js";

const WELCOME = {
  identity: "alice",
  transport_id: 1,
  node: { url: "ws://owner" },
  sequence: 1,
  participants: [{ identity: "alice", tracks: [{ id: "microphone", kind: "audio" }] }],
};
const PATH_CONNECTED = { type: "pathChanged", transportId: 1, state: "connected" };

function buildReceived(message, generation = 1) {
  return { type: "received", generation, message: { epoch: 10, ...message } };
}

function welcomeLastDial(client) {
  const generation = client.lastGeneration;
  stepClient(client, client.now, [{ type: "opened", generation }, buildReceived({ welcome: { ...WELCOME } }, generation)]);
}

function createConnectedClient() {
  const client = createClient(new TraceRunner().client.config, 0);
  stepClient(client, 0, []);
  welcomeLastDial(client);
  stepClient(client, 0, [PATH_CONNECTED]);
  return client;
}

/** Passes `inputs` at every tick. */
function advanceTime(client, durationMs, ...inputs) {
  for (const endTime = client.now + durationMs; client.now < endTime;) stepClient(client, client.now + 50, inputs);
}

test("a leave without signaling closes the transport", () => {
  const client = createConnectedClient();
  stepClient(client, 0, [{ type: "submit", change: { action: "leave" } }]);
  advanceTime(client, 5000, buildReceived({ heartbeat: {} }));
  assert.equal(client.links.size, 1);
  advanceTime(client, 3000);
  assert.deepEqual([client.links.size, client.state], [0, "reconnecting"]);
});

test("after an outage, a kept transport counts as connected only once it is verified", () => {
  const client = createConnectedClient();
  advanceTime(client, 2000);
  welcomeLastDial(client);
  assert.equal(client.state, "reconnecting");
  advanceTime(client, 50, PATH_CONNECTED);
  assert.equal(client.state, "connected");
});

test("an offer does not time out while the browser is applying the node's message", () => {
  const client = createConnectedClient();
  const negotiated = { type: "negotiated", transportId: 1, output: { hasPendingOffer: true } };
  const steps = [
    [[negotiated, buildReceived({ negotiation: { offer: { id: 1 } } })], 1],
    [[{ ...negotiated, hasQueuedMessage: true }], 1],
    [[negotiated], 0],
  ];
  for (const [inputs, expectedLinkCount] of steps) {
    stepClient(client, client.now, inputs);
    advanceTime(client, 2950, buildReceived({ heartbeat: {} }));
    assert.equal(client.links.size, 1);
    advanceTime(client, 50, buildReceived({ heartbeat: {} }));
    assert.equal(client.links.size, expectedLinkCount);
  }
});

const PATH_DISCONNECTED = { ...PATH_CONNECTED, state: "disconnected" };
const HEARTBEAT = buildReceived({ heartbeat: {} });

function countIceRestarts(client, ...inputs) {
  return stepClient(client, client.now + 50, inputs).filter(({ media }) => media?.type === "restartIce").length;
}

test("a disconnected path restarts ICE once, after the node's next message", () => {
  const client = createConnectedClient();
  const steps = [[PATH_DISCONNECTED], [], [HEARTBEAT], [PATH_DISCONNECTED], [HEARTBEAT]];
  assert.deepEqual(
    steps.map((inputs) => countIceRestarts(client, ...inputs)),
    [0, 0, 1, 0, 0],
  );
});

test("a path that recovers before the node's next message does not restart ICE", () => {
  const client = createConnectedClient();
  for (const input of [PATH_DISCONNECTED, PATH_CONNECTED, HEARTBEAT]) assert.equal(countIceRestarts(client, input), 0);
});

test("known issue: a broken media flow keeps its transport until the browser reports it", () => {
  const client = createConnectedClient();
  const heartbeat = buildReceived({ heartbeat: { degraded: true } });
  while (client.now < 25_000) assert.equal(countIceRestarts(client, heartbeat), 0);
  assert.deepEqual([client.links.size, client.ownerLink.transport.id, client.ownerLink.transport.isReady], [1, 1, true]);
});
