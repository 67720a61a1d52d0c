import { spawn } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { MEDIA_IP } from "./cluster.js";

/** These ports are below the ephemeral range, so no other socket takes one while coturn is stopped. */
const [MIN_PORT, MAX_PORT] = [8100, 9900];

/** Returns a port that is free for both UDP and TCP, because coturn binds both. */
async function findFreePort() {
  const port = randomInt(MIN_PORT, MAX_PORT);
  const sockets = [createServer().listen(port, MEDIA_IP), createSocket("udp4").bind(port, MEDIA_IP)];
  const results = await Promise.allSettled(sockets.map((socket) => once(socket, "listening")));
  await Promise.all(sockets.map((socket) => once(socket.close(), "close")));
  const error = results.find(({ reason }) => reason)?.reason;
  if (error && error.code !== "EADDRINUSE") throw error;
  return error ? findFreePort() : port;
}

/** Starts coturn on `MEDIA_IP`, and returns the flags with which a node names it, and a function that stops it for a time. */
export async function startCoturn(context, protocol) {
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
