import assert from "node:assert/strict";
import { test } from "node:test";

import { needsMediaAge, stepClient } from "../../dist/src/state/client.js";
import { TraceRunner } from "../support/trace-runner.js";

const OWNER = { name: "owner", incarnation: "owner-1", url: "ws://owner" };
const STANDBY = { name: "standby", incarnation: "standby-1", url: "ws://standby" };
const ACTIVATION = { epoch: 10, number: 1 };
const OWNER_HEARTBEAT = { received: 1, message: { epoch: 10, heartbeat: {} } };
const ACTIVATING_HEARTBEAT = { received: 2, message: { heartbeat: { activation: ACTIVATION } } };

const buildAnswer = (generation, epoch) => ({
  received: generation,
  message: { epoch, negotiation: { reply: { offer_id: 1, outcome: "answered", sdp: "" } } },
});

function buildWelcome(node, transportId, fields) {
  return { room: "algebra", identity: "alice", node, transport_id: transportId, sequence: 1, ...fields };
}

/** Returns the values of the field `name` in the effects of `steps`. */
async function collectEffects(runner, name, ...steps) {
  const effects = [];
  for (const step of steps) effects.push(...(await runner.runStep(step)));
  return effects.flatMap((effect) => effect[name] ?? effect.message?.[name] ?? []);
}

/** Returns a client whose link 1 leads to the owner, and whose passive hello on connection 2 has no reply. */
async function createDialingRunner(link = { url: STANDBY.url }) {
  const runner = new TraceRunner();
  const participants = [{ identity: "alice", tracks: [{ id: "microphone", kind: "audio" }] }];
  const welcome = buildWelcome(OWNER, 1, { participants, link, fallback_urls: [STANDBY.url] });
  const joinSteps = [
    {},
    { opened: 1 },
    { received: 1, message: { epoch: 10, welcome } },
    buildAnswer(1, 10),
    { path_connected: 1 },
  ];
  const hellos = await collectEffects(runner, "hello", ...joinSteps, { ...OWNER_HEARTBEAT, for_ms: 450 }, { opened: 2 });
  assert.deepEqual(
    hellos.map(({ passive = false, capabilities }) => [passive, ...capabilities]),
    [
      [false, "links", "messages"],
      [true, "links", "messages"],
    ],
  );
  return runner;
}

const STANDBY_WELCOME = { received: 2, message: { welcome: buildWelcome(STANDBY, 2) } };

async function createLinkedRunner() {
  const runner = await createDialingRunner();
  assert.deepEqual(await collectEffects(runner, "select", STANDBY_WELCOME, buildAnswer(2), { path_connected: 2 }), []);
  return runner;
}

for (const [capabilities, expected] of [
  [["audio_copies"], [{ send: 1, primary: 1, copy: 2 }]],
  [[], []],
]) {
  test(`a standby with the capabilities [${capabilities}] gets ${expected.length} copies of the audio until it activates`, async () => {
    const runner = await createDialingRunner();
    runner.client.config.hedgesAudio = true;
    const welcome = { received: 2, message: { welcome: buildWelcome(STANDBY, 2, { capabilities }) } };
    assert.deepEqual(await collectEffects(runner, "select", welcome, buildAnswer(2), { path_connected: 2 }), expected);
    assert.deepEqual(await collectEffects(runner, "select", ACTIVATING_HEARTBEAT), [{ send: 2, primary: 1 }]);
  });
}

test("an activation switches links in the step that delivers it, without time passing", async () => {
  const runner = await createLinkedRunner();
  const effects = await runner.runStep(ACTIVATING_HEARTBEAT);
  assert.deepEqual(effects[0], { select: { send: 2, primary: 1 } });
  assert.deepEqual(effects[1].message.ping.activation, ACTIVATION);
});

test("an activation of an earlier epoch is ignored", async () => {
  const runner = await createLinkedRunner();
  const message = { heartbeat: { activation: { epoch: 9, number: 5 } } };
  assert.deepEqual(await runner.runStep({ received: 2, message }), []);
});

test("the client returns to the owner when the activated standby closes or falls silent", async () => {
  for (const step of [{ closed: 2 }, { ...OWNER_HEARTBEAT, for_ms: 1000 }]) {
    const runner = await createLinkedRunner();
    await runner.runStep(ACTIVATING_HEARTBEAT);
    assert.deepEqual(await collectEffects(runner, "select", step), [{ send: 1, primary: 1 }]);
  }
});

test("a session stays connected at an activated standby, and a promotion sends the waiting request", async () => {
  const runner = await createLinkedRunner();
  const submit = { action: "mute", track_id: "microphone" };
  assert.deepEqual(await collectEffects(runner, "state", { closed: 1 }, { ...ACTIVATING_HEARTBEAT, for_ms: 5000 }), []);
  assert.deepEqual(await collectEffects(runner, "request", { submit }), []);
  const promotion = { received: 2, message: { ...STANDBY_WELCOME.message, epoch: 11 } };
  const effects = await runner.runStep(promotion);
  assert.deepEqual(
    effects.filter(({ message }) => message?.request),
    [{ send: 2, message: { request: { ...submit, id: 1 } } }],
  );
  assert.deepEqual(runner.client.selection, { sendId: 2, primaryId: 2 });
});

test("events and final errors count only on the primary link", async () => {
  const runner = await createLinkedRunner();
  const events = [{ sequence: 2, type: "presence", identity: "alice" }];
  assert.deepEqual(await runner.runStep({ received: 2, message: { events } }), []);
  assert.deepEqual(await runner.runStep({ received: 2, message: { error: { code: "session_not_found" } } }), [{ close: 2 }]);
});

test("a new owner with a link is awaited, and one without is dialed", async () => {
  const other = { name: "other", incarnation: "other-1", url: "ws://other" };
  for (const [node, expectedUrls] of [
    [STANDBY, []],
    [other, [other.url]],
  ]) {
    const runner = await createLinkedRunner();
    const step = { received: 1, message: { new_owner: { node, epoch: 11 } } };
    assert.deepEqual(await collectEffects(runner, "url", step), expectedUrls);
    assert.deepEqual(runner.client.selection, { sendId: 1, primaryId: undefined });
  }
});

test("an urgent link is reported as ready once it is connected and has the uplinks", async () => {
  const runner = await createDialingRunner({ url: STANDBY.url, urgent: true });
  assert.deepEqual(await collectEffects(runner, "ping", STANDBY_WELCOME, { path_connected: 2 }), []);
  assert.deepEqual(await collectEffects(runner, "ping", buildAnswer(2)), [{ ready_url: STANDBY.url, sequence: 1 }]);
});

test("a link that is no longer named closes after 3 s", async () => {
  const runner = await createLinkedRunner();
  await runner.runStep({ received: 1, message: { epoch: 10, heartbeat: { link: { url: "" } } } });
  assert.deepEqual(await collectEffects(runner, "close_transport", { ...OWNER_HEARTBEAT, for_ms: 2950 }), []);
  assert.deepEqual(await collectEffects(runner, "close_transport", { ...OWNER_HEARTBEAT, for_ms: 50 }), [2]);
});

for (const [ageMs, expectedSilenceMs, isOwnerSilent] of [
  [Infinity, 500, true],
  [20, 1000, false],
]) {
  test(`with media of the age ${ageMs} ms, the standby is told after ${expectedSilenceMs} ms of silence`, async () => {
    const { client } = await createLinkedRunner();
    const startMs = client.now;
    let ping;
    while (!ping) {
      const now = client.now + 50;
      const effects = stepClient(client, now, needsMediaAge(client, now) ? [{ type: "mediaReceived", ageMs }] : []);
      ping = effects.map(({ socket }) => socket?.message?.ping).find((ping) => ping?.needs_owner);
    }
    assert.deepEqual([client.now - startMs, ping.owner_silent], [expectedSilenceMs, isOwnerSilent]);
  });
}

test("only the paused tracks of the link in use are reported", async () => {
  const { client } = await createLinkedRunner();
  const listPaused = (message) =>
    stepClient(client, client.now, [{ type: "received", generation: 2, message }]).flatMap(
      ({ session }) => session?.trackIds ?? [],
    );
  assert.deepEqual(listPaused({ paused: { track_ids: ["camera"] } }), []);
  assert.deepEqual(listPaused(ACTIVATING_HEARTBEAT.message), ["camera"]);
});

test("a standby connection from before a network change is replaced before a move", async () => {
  const runner = await createLinkedRunner();
  const urgentLink = { received: 1, message: { epoch: 10, heartbeat: { link: { url: STANDBY.url, urgent: true } } } };
  const standbyHeartbeat = { received: 2, message: { heartbeat: {} } };
  const interval = [standbyHeartbeat, { ...OWNER_HEARTBEAT, for_ms: 300 }];
  const effects = [];
  for (const step of [{ network_changed: true }, ...interval, ...interval, urgentLink])
    effects.push(...(await runner.runStep(step)));
  assert.ok(!effects.some((effect) => effect.message?.ping?.ready_url));
  assert.ok(effects.some((effect) => effect.dial && effect.url === STANDBY.url));
  assert.ok(!effects.some((effect) => effect.close === 2));
});

test("a client links to its standby while the owner is degraded", async () => {
  const runner = await createLinkedRunner();
  const degraded = { received: 1, message: { epoch: 10, heartbeat: { degraded: true, search_url: STANDBY.url } } };
  const [held] = await collectEffects(runner, "dial", { closed: 2 }, degraded);
  await collectEffects(runner, "hello", { opened: held }, { received: held, message: { heartbeat: {} } });
  const dial = (await runner.runStep({ ...degraded, for_ms: 500 })).find((effect) => effect.url === STANDBY.url)?.dial;
  const [hello] = await collectEffects(runner, "hello", { opened: dial });
  assert.equal(hello?.passive, true);
});

test("a chain of offers does not restart on a new owner", async () => {
  const runner = await createLinkedRunner();
  const buildPublish = (id) => ({ submit: { action: "publish", track: { id, kind: "video" } } });
  const buildReply = (offerId, epoch) => ({
    received: 2,
    message: { epoch, negotiation: { reply: { offer_id: offerId, outcome: "answered", sdp: "" } } },
  });
  const promotion = { received: 2, message: { epoch: 20, welcome: buildWelcome(STANDBY, 2) } };
  await collectEffects(runner, "select", buildPublish("first"), buildReply(2), { ...OWNER_HEARTBEAT, for_ms: 1100 });
  await collectEffects(runner, "select", buildPublish("second"), promotion, buildPublish("third"));
  const hasOffer = async (step) => (await runner.runStep(step, true)).some((effect) => effect.message?.negotiation?.offer);
  assert.equal(await hasOffer(buildReply(3, 20)), false);
  assert.equal(await hasOffer({ for_ms: 50 }), true);
});

test("a standby that has missed a heartbeat is not ready", async () => {
  const runner = await createLinkedRunner();
  const urgentLink = { received: 1, message: { epoch: 10, heartbeat: { link: { url: STANDBY.url, urgent: true } } } };
  assert.deepEqual(await collectEffects(runner, "ping", { ...OWNER_HEARTBEAT, for_ms: 2500 }, urgentLink), []);
  const [ping] = await collectEffects(runner, "ping", { received: 2, message: { heartbeat: {} } });
  assert.equal(ping.ready_url, STANDBY.url);
});
