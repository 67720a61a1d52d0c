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

import { MEDIA_IP } from "../support/cluster.js";
import { Fixture } from "../support/fixture.js";

async function findFreePort() {
  const server = createServer().listen(0, MEDIA_IP);
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

/** Starts coturn on `MEDIA_IP`, and returns the flags with which a node names it. */
async function startCoturn(context) {
  const directory = await mkdtemp(join(tmpdir(), "rsfu-coturn-"));
  const [port, secret, secretPath] = [await findFreePort(), randomUUID(), join(directory, "secret")];
  await writeFile(secretPath, secret, { mode: 0o600 });
  const commandArguments = [
    ["-n", "--no-cli", "--no-tls", "--no-dtls", "--log-file=stdout", `--pidfile=${directory}/pid`, `--db=${directory}/users`],
    [`--listening-ip=${MEDIA_IP}`, `--listening-port=${port}`, `--relay-ip=${MEDIA_IP}`, "--allow-loopback-peers"],
    ["--realm=rsfu.test", "--use-auth-secret", `--static-auth-secret=${secret}`],
  ].flat();
  const coturn = spawn("turnserver", commandArguments, { stdio: "ignore" });
  context.after(() => coturn.kill("SIGKILL"));
  context.after(() => rm(directory, { recursive: true }));
  await once(coturn, "spawn");
  return [`--turn-urls=turn:${MEDIA_IP}:${port}?transport=tcp`, `--turn-secret-file=${secretPath}`];
}

test("media flows through coturn, with the credentials of the welcome", async (context) => {
  const fixture = new Fixture();
  context.after(() => fixture.stop());
  await fixture.start(...(await startCoturn(context)));
  const [, student] = await fixture.joinPair({ iceTransportPolicy: "relay" });
  assert.equal((await student.page.evaluate(() => application.getSelectedCandidate())).candidateType, "relay");
});
