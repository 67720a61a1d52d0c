import assert from "node:assert/strict";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture("--max-video-kbps=150");

test("a publisher follows the node's video limit, so its subscriber loses no packet", async (context) => {
  const [, student] = await fixture.joinPair();
  let stats = await student.getInboundStats("video");
  const first = stats;
  for (let frameCount = 30; frameCount <= 300; frameCount += 30) {
    await waitUntil(`${frameCount} frames are decoded`, async () => {
      stats = await student.getInboundStats("video");
      return stats.framesDecoded >= frameCount;
    });
  }
  context.diagnostic(`${(8 * (stats.bytesReceived - first.bytesReceived)) / (stats.timestamp - first.timestamp)} kbit/s`);
  assert.equal(Math.max(stats.packetsLost, 0), 0);
});
