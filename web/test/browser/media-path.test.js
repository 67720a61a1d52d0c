import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

test("a resume is not reported as connected while the media path is dead", async () => {
  const relay = await fixture.startRelay();
  const student = await fixture.joinRoom("student", { kinds: ["audio"], standby: false, relay });
  const waitForState = (state) =>
    waitUntil(`the state is ${state}`, async () => (await student.getRecord()).states.at(-1) === state);
  await waitForState("connected");
  relay.isDown = true;
  await waitForState("reconnecting");
  const before = await student.getRecord();

  // Without its TCP candidates, the node is reachable only by signaling.
  relay.inspectMessage = (_, message) => JSON.parse(JSON.stringify(message).replace(/a=candidate:\S+ 1 tcp [^\\]*\\r\\n/g, ""));
  relay.changeAddress();
  Object.assign(relay, { isDown: false, isTcpOnly: true });
  await waitUntil(
    "the session has resumed",
    async () => (await student.getRecord()).attachments.length > before.attachments.length,
  );
  assert.deepEqual((await student.getRecord()).states, before.states);

  relay.isTcpOnly = false;
  await waitForState("connected");
});
