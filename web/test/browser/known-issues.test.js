// Each test passes only while its fault exists.

/* global application */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { IS_FIREFOX } from "../support/browser.js";
import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const fixture = useFixture();

test("known issue: a transferred canvas that is not displayed is sent only after its next drawing", async () => {
  const options = { kinds: [], standby: false };
  const [tutor, student] = [await fixture.joinRoom("tutor", options), await fixture.joinRoom("student", options)];
  const published = tutor.page.evaluateHandle(async () => {
    const { LocalTrack } = await import("@wovenleaf/rsfu");
    const canvas = document.createElement("canvas");
    const context = canvas.transferControlToOffscreen().getContext("2d");
    context.fillRect(0, 0, 100, 100);
    for (let count = 0; count < 30; count++) await new Promise(requestAnimationFrame);
    await application.session.publish(new LocalTrack(canvas.captureStream().getTracks()[0], { kind: "screen" }));
    return context;
  });
  if (IS_FIREFOX) return assert.rejects(published, /Capture stream not supported/);
  const context = await published;
  await student.waitForEvent({ type: "published" });
  const hasFrame = async () => (await student.getInboundStats("screen")).framesDecoded > 0;
  await sleep(2000);
  assert.equal(await hasFrame(), false);
  await context.evaluate((context) => context.fillRect(0, 0, 100, 100));
  await waitUntil("the slide is decoded", hasFrame);
});
