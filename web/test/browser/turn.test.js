/* global application */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { IS_FIREFOX } from "../support/browser.js";
import { MEDIA_IP } from "../support/cluster.js";
import { measureGaps } from "../support/faults.js";
import { Fixture } from "../support/fixture.js";

const OUTAGE_MS = 5000;
/** Firefox reports the broken path only when its consent expires, after 30 s. */
const FIREFOX_TIMEOUT_MS = 60_000;

async function findFreePort() {
  const server = createServer().listen(0, MEDIA_IP);
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

/** Starts coturn on `MEDIA_IP`, and returns the flags with which a node names it, and a function that stops it for a time. */
async function startCoturn(context, protocol) {
  const directory = await mkdtemp(join(tmpdir(), "rsfu-coturn-"));
  const [port, secret, secretPath] = [await findFreePort(), randomUUID(), join(directory, "secret")];
  await writeFile(secretPath, secret, { mode: 0o600 });
  const commandArguments = [
    ["-n", "--no-cli", "--no-tls", "--no-dtls", "--log-file=stdout", `--pidfile=${directory}/pid`, `--db=${directory}/users`],
    [`--listening-ip=${MEDIA_IP}`, `--listening-port=${port}`, `--relay-ip=${MEDIA_IP}`, "--allow-loopback-peers"],
    ["--realm=rsfu.test", "--use-auth-secret", `--static-auth-secret=${secret}`],
  ].flat();
  let coturn;
  const startProcess = () => once((coturn = spawn("turnserver", commandArguments, { stdio: "ignore" })), "spawn");
  context.after(() => coturn.kill("SIGKILL"));
  context.after(() => rm(directory, { recursive: true }));
  await startProcess();
  return {
    nodeFlags: [`--turn-urls=turn:${MEDIA_IP}:${port}?transport=${protocol}`, `--turn-secret-file=${secretPath}`],
    async stopFor(durationMs) {
      coturn.kill("SIGKILL");
      await sleep(durationMs);
      await startProcess();
    },
  };
}

for (const protocol of ["tcp", "udp"]) {
  test(`media flows through coturn over ${protocol}, and again after coturn was stopped for 5 s`, async (context) => {
    const [fixture, coturn] = [new Fixture(), await startCoturn(context, protocol)];
    context.after(() => fixture.stop());
    await fixture.start(...coturn.nodeFlags);
    const pair = await fixture.joinPair({ iceTransportPolicy: "relay" });
    assert.equal((await pair[1].page.evaluate(() => application.getSelectedCandidate())).candidateType, "relay");
    // A move of the room would give the student new transports, and hide that it does not repair its own.
    const { owner } = await fixture.cluster.getRoom(fixture.room);
    for (const node of await fixture.cluster.listNodeNames())
      if (node !== owner) await fixture.cluster.runNodeAction(node, "kill");
    const startTime = Date.now();
    await coturn.stopFor(OUTAGE_MS);
    await Promise.all(pair.map((participant) => participant.waitForPlayback(2, IS_FIREFOX ? FIREFOX_TIMEOUT_MS : undefined)));
    const { videoMs, audioMs } = await measureGaps(pair, startTime);
    context.diagnostic(`media played ${Math.max(videoMs, audioMs) - OUTAGE_MS} ms after coturn had returned`);
    for (const participant of pair) await participant.assertContinuity();
  });
}
