/* global application */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { useFixture } from "../support/fixture.js";
import { waitUntil } from "../support/wait.js";

const REPOSITORY_DIRECTORY = join(import.meta.dirname, "../../..");

const fixture = useFixture();

/** Asserts that the manual contains the file at `path` from `firstText` to its end. */
async function assertDocumented(path, firstText) {
  const [manual, source] = await Promise.all(
    ["docs/sdk.md", path].map((name) => readFile(join(REPOSITORY_DIRECTORY, name), "utf8")),
  );
  assert.ok(
    source.includes(firstText) && manual.includes(source.slice(source.indexOf(firstText))),
    `docs/sdk.md differs from ${path}`,
  );
}

/** Starts the Go example. The `log` of the returned process accumulates its standard error. */
async function startListener(context) {
  const { urls, token } = await fixture.cluster.fetchCredentials(fixture.room, "listener");
  const listener = spawn(join(REPOSITORY_DIRECTORY, "bin/listener"), { env: { RSFU_URL: urls[0], RSFU_TOKEN: token } });
  context.after(() => listener.kill());
  listener.log = "";
  listener.stderr.on("data", (chunk) => (listener.log += chunk));
  return listener;
}

test("the manual's JavaScript example sends and plays media", async () => {
  await assertDocumented("web/examples/call.js", "import");
  const tutor = await fixture.joinRoom("tutor");
  const page = await fixture.openPage(fixture.site.url);
  const credentials = await fixture.cluster.fetchCredentials(fixture.room, "student");
  await page.evaluate(
    async ({ urls, token }) => void (await (await import("/examples/call.js")).joinCall(urls, token)),
    credentials,
  );
  await tutor.waitForPlayback(2);
  const isPlaying = () => document.querySelector("video").videoWidth > 0 && document.querySelector("audio").currentTime > 0;
  await waitUntil("the example's elements play", () => page.evaluate(isPlaying));
  assert.equal(await page.title(), "connected");
});

test("the manual's Go example receives a browser's tracks and leaves", async (context) => {
  await assertDocumented("examples/listener/main.go", "func main");
  const tutor = await fixture.joinRoom("tutor");
  const listener = await startListener(context);
  const trackIds = await tutor.page.evaluate(() => Object.values(application.localTracks).map(({ id }) => id));
  await waitUntil("packets of both tracks are logged", () => trackIds.every((id) => listener.log.includes(`packet ${id}`)));
  listener.kill("SIGINT");
  await tutor.waitForEvent({ type: "left", identity: "listener", reason: "session_left" });
});

test("the manual's Go example reports why its session ended", async (context) => {
  const tutor = await fixture.joinRoom("tutor");
  const listener = await startListener(context);
  await tutor.waitForEvent({ type: "joined", identity: "listener" });
  await fixture.cluster.moderateRoom("remove", fixture.room, "listener");
  await waitUntil("the reason is logged", () => listener.log.includes("session_removed"));
});
