import assert from "node:assert/strict";
import { test } from "node:test";

import { createClient, stepClient } from "../../dist/src/state/client.js";
import { TraceRunner } from "../support/trace-runner.js";

for (const roundTripMs of [1100, 2000]) {
  for (const outageMs of [0, 1000, 12_000]) {
    test(`a dial of three round trips of ${roundTripMs} ms completes after an outage of ${outageMs} ms`, () => {
      const client = createClient(new TraceRunner().client.config, 0);
      const inputsByTime = new Map();
      for (let now = 0; now < 30_000; now += 50) {
        for (const { socket } of stepClient(client, now, inputsByTime.get(now) ?? [])) {
          if (socket?.message?.hello) return;
          if (socket?.type !== "dial" || now < outageMs) continue;
          inputsByTime.set(now + 3 * roundTripMs, [{ type: "opened", generation: socket.generation }]);
        }
      }
      assert.fail("the client sent no hello within 30 s");
    });
  }
}

test("the first dial of a search releases the browser's handshake lock after 3 s", () => {
  const client = createClient(new TraceRunner().client.config, 0);
  for (let now = 0; now < 3000; now += 50) stepClient(client, now, []);
  assert.deepEqual(stepClient(client, 3000, [])[0], { socket: { type: "close", generation: 1 } });
});
