import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

import { waitUntil } from "./wait.js";

export const RSFU_BINARY = join(import.meta.dirname, "../../../bin/rsfu");
/** Firefox sends no media to a loopback address. */
export const MEDIA_IP = process.env.RSFU_TEST_MEDIA_IP ?? "127.0.0.1";

/** Flags for the nodes of every test, separated by spaces. */
const COMMON_NODE_ARGUMENTS = process.env.RSFU_TEST_NODE_FLAGS?.split(" ") ?? [];

const METRICS_TIMEOUT_MS = 1000;

const runCommand = promisify(execFile);

/** An `rsfu dev` process, controlled through the API of its classroom. */
export class DevCluster {
  static start(...nodeArguments) {
    return DevCluster.startWith([], nodeArguments);
  }

  /** `devArguments` are flags of `rsfu dev` itself. */
  static async startWith(devArguments, nodeArguments) {
    const directory = await mkdtemp(join(tmpdir(), "rsfu-browser-"));
    const commandArguments = ["dev", "--first-port=0", "--store-members=1", `--directory=${directory}`];
    commandArguments.push(...devArguments, "--", `--media-ip=${MEDIA_IP}`, ...COMMON_NODE_ARGUMENTS, ...nodeArguments);
    const child = spawn(RSFU_BINARY, commandArguments, { stdio: ["ignore", "pipe", "inherit"] });
    const exited = once(child, "exit");
    let url;
    for await (const line of createInterface(child.stdout)) {
      url ??= line.match(/classroom at (\S+)/)?.[1];
      const adminUrl = line.match(/admin API: (\S+)/)?.[1];
      if (adminUrl) return Object.assign(new DevCluster(), { child, exited, directory, url, adminUrl });
    }
    throw new Error("rsfu dev exited before it printed its URLs");
  }

  async stop() {
    this.child.kill("SIGINT");
    await this.exited;
    await rm(this.directory, { recursive: true });
  }

  async fetchCredentials(room, identity) {
    return JSON.parse(await this.#callApi("token", { method: "POST", body: JSON.stringify({ room, identity }) }));
  }

  /** Returns the room's owner, epoch and claim reason. */
  getRoom(name) {
    const findRoom = async () => JSON.parse(await this.#callApi("cluster")).rooms.find((room) => room.name === name);
    return waitUntil(`room ${name} exists`, findRoom);
  }

  async listNodeNames() {
    return JSON.parse(await this.#callApi("cluster")).nodes.map(({ name }) => name);
  }

  runNodeAction(node, action) {
    return this.#callApi(`nodes/${node}/${action}`, { method: "POST" });
  }

  /** Stops the process of the store's only member, and returns a function that continues it. */
  async pauseStore() {
    const { stdout } = await runCommand("pgrep", [`--parent=${this.child.pid}`, "--full", "^\\S+ store "]);
    const pid = Number(stdout);
    assert.ok(pid > 0, `pgrep printed "${stdout}", expected one process id`);
    process.kill(pid, "SIGSTOP");
    return () => process.kill(pid, "SIGCONT");
  }

  /** Returns the name of each node that answers, and its metrics without labels. */
  async readNodeMetrics() {
    const { stdout } = await runCommand("pgrep", [`--parent=${this.child.pid}`, "--list-full", "--full", "^\\S+ server "]);
    const readNode = async ([, name, address]) => {
      const response = await fetch(`http://${address}/metrics`, { signal: AbortSignal.timeout(METRICS_TIMEOUT_MS) });
      const samples = [...(await response.text()).matchAll(/^(\w+) (.*)/gm)];
      return { name, ...Object.fromEntries(samples.map(([, metric, value]) => [metric, Number(value)])) };
    };
    const results = await Promise.allSettled([...stdout.matchAll(/--name (\S+).* --admin-listen (\S+)/g)].map(readNode));
    return results.flatMap(({ value }) => value ?? []);
  }

  /** Runs `rsfu room` with `commandArguments`. */
  async moderateRoom(...commandArguments) {
    const tokenPath = join(this.directory, "admin.token");
    const { stdout: token } = await runCommand(RSFU_BINARY, ["secret", "admin", `--key-file=${this.directory}/key`]);
    await writeFile(tokenPath, token, { mode: 0o600 });
    await runCommand(RSFU_BINARY, [
      "room",
      `--admin-url=${this.adminUrl}`,
      `--admin-token-file=${tokenPath}`,
      ...commandArguments,
    ]);
  }

  async #callApi(path, options) {
    const response = await fetch(`${this.url}/api/${path}`, options);
    const body = await response.text();
    assert.ok(response.ok, body);
    return body;
  }
}
