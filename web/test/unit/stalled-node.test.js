import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { SocketDriver } from "../../dist/src/sockets.js";
import { createClient, stepClient } from "../../dist/src/state/client.js";
import { TraceRunner } from "../support/trace-runner.js";

const TICK_MS = 10;

/**
 * Runs a client and its sockets in a model of a browser, which has one handshake per address at a time. Subdomains share
 * an address. `isStalled` gets the URL and the time of each request. The node ws://owner welcomes a join. Returns the time
 * of the first hello at another URL.
 */
async function measureHelloTime(context, urls, isStalled) {
  let now = 0;
  const [sockets, inputs] = [[], []];
  globalThis.WebSocket = class {
    static CONNECTING = 0;
    readyState = 0;
    constructor(url) {
      sockets.push(Object.assign(this, { url, host: new URL(url).host.split(".").at(-1) }));
    }
    send() {
      this.hasHello = true;
    }
    close() {
      this.readyState = 3;
      this.onclose();
    }
  };
  context.mock.method(performance, "now", () => now);
  context.mock.method(globalThis, "fetch", (url) => new Promise((resolve) => isStalled(url, now) || resolve()));
  const driver = new SocketDriver((input) => inputs.push(input), assert.ifError);
  const client = createClient({ ...new TraceRunner().client.config, urls }, 0);
  const welcome = { node: { url: "ws://owner" }, transport_id: 1, sequence: 1, link: { url: "ws://standby" } };
  for (; now < 30_000 && !sockets.some(({ host, hasHello }) => hasHello && host !== "owner"); now += TICK_MS) {
    for (const { socket } of stepClient(client, now, inputs.splice(0))) if (socket) driver.applyEffect(socket);
    await setImmediate();
    for (const socket of sockets) {
      if (socket !== sockets.find(({ host, readyState }) => host === socket.host && readyState === 0)) continue;
      if ((socket.isStalled ??= isStalled(socket.url, now))) continue;
      socket.readyState = 1;
      socket.onopen();
    }
    const data = JSON.stringify({ epoch: 1, ...(client.welcome ? { heartbeat: {} } : { welcome }) });
    sockets.find(({ host, hasHello }) => hasHello && host === "owner")?.onmessage({ data });
  }
  context.mock.restoreAll();
  return now;
}

for (const nodeCount of [2, 3, 4, 5, 6]) {
  test(`a join passes a stalled node behind a round-robin load balancer of ${nodeCount} nodes`, async (context) => {
    let requestCount = 0;
    const helloTime = await measureHelloTime(context, ["ws://balancer"], () => requestCount++ % nodeCount === 0);
    assert.ok(helloTime <= 3200, `the hello was sent at ${helloTime} ms`);
  });
}

test("a stalled node does not block another one behind its proxy late in a search", async (context) => {
  for (let outageMs = 4000; outageMs <= 14_000; outageMs += 2000) {
    const isStalled = (url, now) => now < outageMs || url.includes("stalled");
    const helloTime = await measureHelloTime(context, ["ws://proxy/stalled", "ws://proxy/working"], isStalled);
    assert.ok(helloTime <= outageMs + 3200, `the hello was sent at ${helloTime} ms after an outage of ${outageMs} ms`);
  }
});

test("a stalled dial of the standby is repeated", async (context) => {
  for (let outageMs = 2000; outageMs <= 14_000; outageMs += 2000) {
    const helloTime = await measureHelloTime(context, ["ws://owner"], (url, now) => now < outageMs && url.includes("standby"));
    assert.ok(helloTime <= outageMs + 4000, `the hello was sent at ${helloTime} ms after an outage of ${outageMs} ms`);
  }
});

test("a stalled node does not block another host name of its address late in a search", async (context) => {
  for (let outageMs = 4000; outageMs <= 22_000; outageMs += 1000) {
    const isStalled = (url, now) => now < outageMs || url.includes("stalled");
    const helloTime = await measureHelloTime(context, ["ws://stalled.proxy", "ws://working.proxy"], isStalled);
    assert.ok(helloTime <= outageMs + 3200, `the hello was sent at ${helloTime} ms after an outage of ${outageMs} ms`);
  }
});
