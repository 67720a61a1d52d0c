import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { SocketDriver } from "../../dist/src/sockets.js";

/** Returns a driver whose sockets never open, and whose HTTP probes take `probeMs`. */
function createFixture(t, probeMs) {
  const fixture = { now: 0, sockets: [], inputs: [] };
  globalThis.WebSocket = class {
    static CONNECTING = 0;
    readyState = 0;
    constructor(url) {
      if (url.startsWith("ws:")) throw new DOMException("insecure URL", "SecurityError");
      fixture.sockets.push(this);
    }
    close() {
      this.readyState = 3;
    }
  };
  t.mock.method(performance, "now", () => fixture.now);
  t.mock.method(globalThis, "fetch", async () => (fixture.now += probeMs));
  const driver = new SocketDriver(
    (input) => fixture.inputs.push(input),
    (error) => fixture.inputs.push(error.name),
  );
  return Object.assign(fixture, { dialNode: (generation, url) => driver.applyEffect({ type: "dial", generation, url }) });
}

for (const [probeMs, expectedStates] of [
  [50, [3, 0]],
  [1500, [0, 0]],
]) {
  test(`a handshake of 4 s is ${expectedStates[0] ? "closed" : "kept"} if a probe takes ${probeMs} ms`, async (t) => {
    const fixture = createFixture(t, probeMs);
    fixture.dialNode(1, "wss://node");
    fixture.now = 4000 - probeMs;
    fixture.dialNode(2, "wss://node");
    await setImmediate();
    assert.deepEqual(
      fixture.sockets.map(({ readyState }) => readyState),
      expectedStates,
    );
  });
}

for (const [otherUrl, expectedState] of [
  ["wss://node:2", 3],
  ["wss://other:1", 0],
]) {
  test(`an unprobed redial of ${otherUrl} is ${expectedState ? "closed" : "kept"} once a probe of wss://node:1 succeeds`, async (t) => {
    const fixture = createFixture(t, 20);
    fixture.dialNode(1, otherUrl);
    fixture.sockets[0].close();
    fixture.now = 5000;
    fixture.dialNode(2, otherUrl);
    fixture.dialNode(3, "wss://node:1");
    fixture.sockets[2].close();
    fixture.now = 5500;
    fixture.dialNode(4, "wss://node:1");
    await setImmediate();
    assert.equal(fixture.sockets.length, 4);
    assert.equal(fixture.sockets[1].readyState, expectedState);
  });
}

test("a URL that the WebSocket constructor refuses fails its dials, with one warning", (t) => {
  const { dialNode, inputs } = createFixture(t, 0);
  dialNode(1, "ws://node");
  dialNode(2, "ws://node");
  assert.deepEqual(inputs, ["SecurityError", { type: "closed", generation: 1 }, { type: "closed", generation: 2 }]);
});

test("a slow handshake of another host is kept while a responsive node refuses its own", async (t) => {
  const fixture = createFixture(t, 50);
  fixture.dialNode(1, "wss://distant");
  for (let generation = 2; fixture.now < 10_000; generation++, fixture.now += 500) {
    fixture.dialNode(generation, "wss://refusing");
    await setImmediate();
    fixture.sockets.at(-1).close();
  }
  assert.equal(fixture.sockets[0].readyState, 0);
});

for (const [userAgent, wasOnline, isOnline, expectedTimes] of [
  ["Firefox/140.0", true, false, [0, 15_000]],
  ["Firefox/140.0", true, true, [0, 5000, 10_000, 15_000]],
  ["Firefox/140.0", false, false, [0, 5000, 10_000, 15_000]],
  ["Chrome/140.0", true, false, [0, 5000, 10_000, 15_000]],
]) {
  test(`with failing probes, ${userAgent} dials at ${expectedTimes} ms if onLine was ${wasOnline} and is ${isOnline}`, async (t) => {
    const fixture = createFixture(t, 0);
    const navigator = { userAgent, onLine: wasOnline };
    Object.defineProperty(globalThis, "navigator", { value: navigator, configurable: true });
    t.after(() => delete globalThis.navigator);
    fetch.mock.mockImplementation(() => Promise.reject(new TypeError("NetworkError")));
    fixture.dialNode(1, "wss://node");
    fixture.sockets[0].onopen();
    fixture.sockets.pop().close();
    navigator.onLine = isOnline;
    const dialTimes = [];
    for (let generation = 2; fixture.now < 20_000; generation++, fixture.now += 500) {
      fixture.dialNode(generation, "wss://node");
      await setImmediate();
      if (fixture.sockets.length > 0) dialTimes.push(fixture.now);
      fixture.sockets.pop()?.close();
    }
    assert.deepEqual(dialTimes, expectedTimes);
  });
}
