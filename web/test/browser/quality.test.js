/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { readRtpHeader } from "../support/nonce-audit.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

test("both participants learn that the student's uplink loses packets, and that it has recovered", async () => {
  const relay = await fixture.startRelay();
  // Without video, a busy machine cannot lower the quality by a limit on the link.
  const pair = [
    await fixture.joinRoom("tutor", { kinds: ["audio"] }),
    await fixture.joinRoom("student", { kinds: ["audio"], relay }),
  ];
  for (const { page } of pair) {
    await page.evaluate(() => application.session.on("qualityChanged", (identity, quality) => (globalThis[identity] = quality)));
  }
  const waitForQuality = async (expected) => {
    for (const { page } of pair) {
      const readQualities = () =>
        page.evaluate(() => JSON.stringify([globalThis.student, application.session.getQuality("student")]));
      await waitUntil(
        `the quality is ${expected.level}`,
        async () => (await readQualities()) === JSON.stringify([expected, expected]),
      );
    }
  };
  let packetCount = 0;
  relay.filterPacket = (sender, packet) => sender === "node" || !readRtpHeader(packet) || ++packetCount % 4 !== 0;
  await waitForQuality({ level: "poor", cause: "uplink_loss" });
  relay.filterPacket = () => true;
  await waitForQuality({ level: "good" });
  assert.deepEqual(await pair[0].page.evaluate(() => application.session.getQuality("absent")), { level: "good" });
});
