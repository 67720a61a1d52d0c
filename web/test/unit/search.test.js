import assert from "node:assert/strict";
import { test } from "node:test";

import { createClient, stepClient } from "../../dist/src/state/client.js";
import { TraceRunner } from "../support/trace-runner.js";

const SEED_URLS = Array.from({ length: 60 }, (_, index) => `ws://seed-${index}`);

function createSearchingClient() {
  return createClient({ ...new TraceRunner().client.config, urls: SEED_URLS }, 0);
}

/** Steps `client` from `startMs` to `endMs`. Each dial stays unanswered, or fails at once with `seedsRefuse`. */
function collectDials(client, startMs, endMs, seedsRefuse = false) {
  const dials = [];
  let inputs = [];
  for (let now = startMs + 50; now <= endMs; now += 50) {
    const newDials = stepClient(client, now, inputs).flatMap(({ socket }) => (socket?.type === "dial" ? [socket] : []));
    if (seedsRefuse) inputs = newDials.map(({ generation }) => ({ type: "closed", generation }));
    dials.push(...newDials);
  }
  return dials;
}

for (const seedsRefuse of [false, true]) {
  test(`a long list of ${seedsRefuse ? "refusing" : "silent"} seeds is dialed in turn`, () => {
    const client = createSearchingClient();
    collectDials(client, 0, 10_000, seedsRefuse);
    const dials = collectDials(client, 10_000, 40_000, seedsRefuse);
    assert.equal(new Set(dials.map(({ url }) => url)).size, SEED_URLS.length);
    assert.ok(dials.length <= 30 * 4 + SEED_URLS.length, `${dials.length} dials`);
  });
}

test("the last seed is redialed at the short interval once a redirect names it", () => {
  const client = createSearchingClient();
  const dials = collectDials(client, 0, 10_000);
  const lastUrl = [...new Set(dials.map(({ url }) => url))].at(-1);
  const message = { redirect: { node: { url: lastUrl, incarnation: "owner" } } };
  stepClient(client, 10_000, [{ type: "received", generation: dials.at(-1).generation, message }]);
  assert.equal(collectDials(client, 10_000, 11_200).filter(({ url }) => url === lastUrl).length, 2);
});

for (const [refusalCode, timeoutMs] of Object.entries({ other_store: 30_000, other_cluster: 3_600_000 })) {
  test(`the session ends after ${timeoutMs} ms in which every reply is ${refusalCode}`, () => {
    const client = createSearchingClient();
    const expectedEnd = 20_000 + timeoutMs;
    let inputs = [];
    let now = 0;
    while (client.state !== "ended" && now < expectedEnd + 10_000) {
      now += 50;
      const code = now > 19_000 && now <= 20_000 ? "retry" : refusalCode;
      inputs = stepClient(client, now, inputs).flatMap(({ socket }) =>
        socket?.type === "dial" ? [{ type: "received", generation: socket.generation, message: { error: { code } } }] : [],
      );
    }
    assert.ok(now >= expectedEnd && now < expectedEnd + 2000, `ended at ${now} ms`);
  });
}

/** Returns the times of the dials in one minute, each of which gets the input that `buildInput` returns. */
function listDialTimes(client, buildInput) {
  const times = [];
  let inputs = [];
  for (let now = 0; now < 60_000; now += 50) {
    inputs = stepClient(client, now, inputs).flatMap(({ socket }) =>
      socket?.type === "dial" ? [buildInput(socket.generation)] : [],
    );
    times.push(...inputs.map(() => now));
  }
  return times;
}

test("a join that is refused for capacity dials one node every few seconds", () => {
  const message = { error: { code: "no_capacity" } };
  const dialCount = listDialTimes(createSearchingClient(), (generation) => ({ type: "received", generation, message })).length;
  assert.ok(dialCount >= 13 && dialCount <= 40, `${dialCount} dials`);
});

test("the second hello of a search waits longer", () => {
  const client = createClient({ ...new TraceRunner().client.config, urls: SEED_URLS.slice(0, 1) }, 0);
  assert.deepEqual(listDialTimes(client, (generation) => ({ type: "opened", generation })).slice(0, 3), [0, 1550, 6600]);
});

for (const [otherCode, expectedMs] of [
  ["invalid_token", 0],
  [undefined, 30_500],
  ["retry", 60_000],
]) {
  test(`a join lasts ${expectedMs} ms if one node refuses its token and the others reply ${otherCode ?? "nothing"}`, () => {
    const client = createClient({ ...new TraceRunner().client.config, urls: SEED_URLS.slice(0, 3) }, 0);
    let inputs = [];
    let now = 0;
    for (; client.state !== "ended" && now < 60_000; now += 50) {
      inputs = stepClient(client, now, inputs).flatMap(({ socket }) => {
        const code = socket?.url === SEED_URLS[0] ? "invalid_token" : otherCode;
        return socket?.type === "dial" && code
          ? [{ type: "received", generation: socket.generation, message: { error: { code } } }]
          : [];
      });
    }
    assert.ok(Math.abs(now - expectedMs) <= 700, `ended at ${now} ms`);
  });
}

function createDisconnectedClient(urls) {
  const client = createClient({ ...new TraceRunner().client.config, urls }, 0);
  const welcome = { identity: "alice", transport_id: 1, node: { url: "ws://owner" }, sequence: 1 };
  stepClient(client, 0, []);
  stepClient(client, 0, [
    { type: "opened", generation: 1 },
    { type: "received", generation: 1, message: { epoch: 10, welcome } },
    { type: "closed", generation: 1 },
  ]);
  return client;
}

for (const seedCount of [7, 57, 200, 500]) {
  for (const inputs of [[], [{ type: "networkChanged" }]]) {
    test(`a client that returns at 29 s with ${inputs.length} hints dials ${seedCount} seeds in 2.6 s`, () => {
      const urls = Array.from({ length: seedCount }, (_, index) => `ws://seed-${index}`);
      const client = createDisconnectedClient(urls);
      collectDials(client, 0, 29_000);
      assert.ok(client.attempts.length <= 128 + 6 * 6, `${client.attempts.length} sockets`);
      stepClient(client, 29_000, inputs);
      assert.deepEqual(new Set(collectDials(client, 29_000, 31_600).map(({ url }) => url)), new Set(["ws://owner", ...urls]));
    });
  }
}

test("replies of another cluster do not count toward a store loss", () => {
  const client = createDisconnectedClient(SEED_URLS);
  let inputs = [];
  let now = 0;
  for (; client.state !== "ended" && now < 100_000; now += 50) {
    const message = { error: { code: now < 40_000 ? "other_cluster" : "other_store" } };
    inputs = stepClient(client, now, inputs).flatMap(({ socket }) =>
      socket?.type === "dial" ? [{ type: "received", generation: socket.generation, message }] : [],
    );
  }
  assert.ok(now >= 70_000 && now < 71_000, `ended at ${now} ms`);
});

test("a leave during an outage ends the search after 30 s", () => {
  const client = createDisconnectedClient(SEED_URLS);
  stepClient(client, 0, [{ type: "submit", change: { action: "leave" } }]);
  collectDials(client, 0, 29_950);
  assert.equal(stepClient(client, 30_000, []).at(-1).session.error.code, "leave_timeout");
});
