import assert from "node:assert/strict";
import { test } from "node:test";

import { LocalTrack, Session } from "../../dist/src/index.js";
import { createClient, stepClient } from "../../dist/src/state/client.js";
import { TraceRunner } from "../support/trace-runner.js";

async function createJoinedRunner(capabilities) {
  const runner = new TraceRunner();
  const welcome = {
    identity: "alice",
    transport_id: 1,
    node: { url: "ws://owner" },
    sequence: 1,
    participants: [{ identity: "alice" }],
    capabilities,
  };
  for (const step of [{}, { opened: 1 }, { received: 1, message: { epoch: 10, welcome } }]) await runner.runStep(step);
  assert.equal(runner.client.state, "connected");
  return runner;
}

test("a page that did not run for a minute does not suspect its owner", async () => {
  const { client } = await createJoinedRunner();
  assert.deepEqual(stepClient(client, 60_000, []), []);
});

test("the 33rd request waits for the outcome of the first", async () => {
  const runner = await createJoinedRunner();
  const submit = { action: "mute", track_id: "microphone" };
  for (let count = 0; count < 32; count++) assert.equal((await runner.runStep({ submit })).length, 1);
  assert.deepEqual(await runner.runStep({ submit }), []);
  const effects = await runner.runStep({ received: 1, message: { epoch: 10, outcome: { request_id: 1 } } });
  assert.equal(effects.at(-1).message.request.id, 33);
});

test("a gap in the events ends the session", async () => {
  const runner = await createJoinedRunner();
  const effects = await runner.runStep({
    received: 1,
    message: { epoch: 10, events: [{ sequence: 3, type: "presence", identity: "alice" }] },
  });
  assert.equal(effects.at(-1).ended.message, "presence event 3 cannot follow the roster at sequence 1");
});

test("a track that the server has unpublished is removed, although no reply has rejected it", async () => {
  const runner = await createJoinedRunner();
  const events = [
    { type: "published", track: { id: "camera", kind: "video" } },
    { type: "published", track: { id: "screen", kind: "screen" } },
    { type: "unpublished", track_id: "camera", reason: "track_rejected" },
    { type: "unpublished", track_id: "screen" },
  ].map((event, index) => ({ ...event, sequence: index + 2, identity: "alice" }));
  const effects = await runner.runStep({ received: 1, message: { epoch: 10, events } });
  assert.deepEqual(
    effects.filter((effect) => effect.track_removed),
    [{ track_removed: "camera" }],
  );
});

test("a track is offered with the codec that the owner stores, and again after a fallback", async () => {
  const track = { id: "camera", kind: "video", codec: "h264", can_fall_back: true };
  const listOfferedCodecs = (client, input) =>
    stepClient(client, client.now, [input]).flatMap(({ media }) =>
      media?.type === "setIntent" ? media.tracks.map(({ codec }) => codec) : [],
    );
  const submit = { type: "submit", change: { action: "publish", track } };
  assert.deepEqual(
    listOfferedCodecs((await createJoinedRunner()).client, submit),
    [undefined],
    "a node of 0.3.0 would reject H.264",
  );

  const { client } = await createJoinedRunner(["codecs"]);
  assert.deepEqual(listOfferedCodecs(client, submit), ["h264"]);
  const events = [
    { sequence: 2, type: "published", identity: "alice", request_id: 1, track },
    { sequence: 3, type: "codec_fallback", identity: "alice", track_id: "camera" },
  ];
  assert.deepEqual(listOfferedCodecs(client, { type: "received", generation: 1, message: { epoch: 10, events } }), [undefined]);
});

test("invalid arguments are refused with their name and value", async () => {
  const join = (options) => new Session().join({ urls: ["ws://localhost"], token: "token", ...options });
  await assert.rejects(join({ urls: [] }), /urls is \[\]/);
  await assert.rejects(join({ urls: "ws://localhost" }), /urls is "ws:\/\/localhost"/);
  await assert.rejects(join({ urls: ["http://localhost"] }), /urls is \["http:\/\/localhost"\]/);
  await assert.rejects(join({ token: undefined }), /token has the type undefined/);
  await assert.rejects(join({ timeoutMs: Infinity }), /timeoutMs is Infinity/);
  await assert.rejects(new Session().unpublish(new LocalTrack({ kind: "video" })), /unpublish was called before join/);
  assert.throws(() => new LocalTrack({ kind: "audio" }, { kind: "screen" }), /kind is "screen" for a source of kind "audio"/);
});

test("a leave before the join ends the session, and the join rejects", async () => {
  const session = new Session();
  await session.leave();
  await assert.rejects(session.join({ urls: ["ws://node.invalid"], token: "token" }), { code: "session_left" });
});

test("the welcome of a second join at a later sequence leads to a resume", () => {
  const client = createClient({ ...new TraceRunner().client.config, urls: ["ws://balancer"] }, 0);
  const node = { url: "ws://owner", incarnation: "owner" };
  let now = 0;
  const applyInput = (input) => stepClient(client, now, [input]).flatMap(({ socket }) => socket ?? []);
  const openNextDial = (url) => {
    for (const deadline = now + 2000; now < deadline;) {
      const dial = stepClient(client, (now += 50), []).find(({ socket }) => socket?.type === "dial" && socket.url === url);
      if (dial)
        return applyInput({ type: "opened", generation: dial.socket.generation }).find(({ message }) => message).message.hello;
    }
    assert.fail(`no dial of ${url}`);
  };
  const receiveMessage = ({ generation }, message) => applyInput({ type: "received", generation, message });
  const receiveWelcome = (hello, sequence) => {
    const welcome = { identity: "alice", transport_id: hello.generation, node, sequence, participants: [{ identity: "alice" }] };
    return receiveMessage(hello, { epoch: 10, welcome });
  };
  receiveMessage(openNextDial("ws://balancer"), { redirect: { node, epoch: 10 } });
  const first = openNextDial("ws://balancer");
  const second = openNextDial(node.url);
  assert.ok(second.join && second.generation > first.generation);

  receiveWelcome(first, 1);
  applyInput({ type: "closed", generation: first.generation });
  assert.ok(receiveWelcome(second, 2).some(({ type, generation }) => type === "close" && generation === second.generation));

  const resume = openNextDial(node.url);
  assert.equal(resume.resume.sequence, 1);
  receiveWelcome(resume, 2);
  receiveMessage(resume, { epoch: 10, events: [{ sequence: 2, type: "presence", identity: "alice" }] });
  assert.equal(client.roster.sequence, 2);
});
