// The servers on which a lesson can run. Each admits members behind an emulated link, and names its processes.

import { execFile, spawn } from "node:child_process";
import { createHmac, randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { promisify } from "node:util";

import { EmulatedLink } from "../test/support/emulated-link.js";
import { UdpRelay } from "../test/support/udp-relay.js";
import { waitUntil } from "../test/support/wait.js";

/** The unit of the times in /proc/PID/stat. */
const TICK_MS = 10;
const LIVEKIT_KEY = "benchmark";

/** Returns the user and kernel time that the processes have used together. It needs Linux. */
export async function readCpuTimeMs(processIds) {
  const readProcess = async (processId) => {
    const fields = (await readFile(`/proc/${processId}/stat`, "utf8")).split(") ").at(-1).split(" ");
    return TICK_MS * (Number(fields[11]) + Number(fields[12]));
  };
  return (await Promise.all(processIds.map(readProcess))).reduce((sum, timeMs) => sum + timeMs, 0);
}

export class RsfuPlatform {
  name = "rsfu";

  constructor(fixture) {
    this.fixture = fixture;
  }

  /** Returns the process ids by role. */
  async listProcesses() {
    const findChildren = async (command) => {
      const pattern = `^\\S+ ${command} `;
      const { stdout } = await promisify(execFile)("pgrep", [`--parent=${this.fixture.cluster.child.pid}`, "--full", pattern]);
      return stdout.trim().split("\n").map(Number);
    };
    return { servers: await findChildren("server"), store: await findChildren("store") };
  }

  /** Returns the options of `joinLesson` in lesson-page.js. With `isEmulated`, it also returns the member's relay. */
  async admitMember(identity, isEmulated) {
    const { token, urls } = await this.fixture.cluster.fetchCredentials(this.fixture.room, identity);
    const relay = isEmulated ? await this.fixture.startRelay() : undefined;
    return { relay, options: { token, urls: urls.map((url) => relay?.rewriteUrls(url) ?? url) } };
  }

  async preparePage() {}
}

/** One LiveKit server with its default settings, on loopback. It is ICE-lite, so that no path bypasses an emulated link. */
export class LiveKitPlatform {
  name = "livekit";
  #secret = randomUUID();
  #udpRelays = [];

  /** `clientPath` is livekit-client.umd.js. The server listens on the TCP and UDP ports with the number `port`. */
  constructor(fixture, clientPath, port) {
    Object.assign(this, { fixture, clientPath, port });
  }

  async start(binaryPath) {
    const rtc = {
      ...{ udp_port: this.port, tcp_port: 0, node_ip: "127.0.0.1", use_external_ip: false, use_ice_lite: true },
      // Without a STUN server of its own, LiveKit would name public ones.
      ...{ enable_loopback_candidate: true, ips: { includes: ["127.0.0.1/32"] }, stun_servers: [`127.0.0.1:${this.port}`] },
    };
    const config = {
      port: this.port,
      bind_addresses: ["127.0.0.1"],
      logging: { level: "error" },
      rtc,
      keys: { [LIVEKIT_KEY]: this.#secret },
    };
    this.child = spawn(binaryPath, ["--config-body", JSON.stringify(config)], { stdio: ["ignore", "ignore", "inherit"] });
    await once(this.child, "spawn");
    await waitUntil("LiveKit listens", () =>
      fetch(`http://127.0.0.1:${this.port}`).then(
        ({ ok }) => ok,
        () => false,
      ),
    );
  }

  stop() {
    this.child?.kill("SIGKILL");
    for (const udpRelay of this.#udpRelays) udpRelay.stop();
  }

  async listProcesses() {
    return { servers: [this.child.pid] };
  }

  /** Its signaling does not pass through the emulated link. */
  async admitMember(identity, isEmulated) {
    const options = { livekit: { url: `ws://127.0.0.1:${this.port}`, token: this.#signToken(identity) } };
    if (!isEmulated) return { options };
    const [link, udpRelay] = [new EmulatedLink(), new UdpRelay()];
    this.#udpRelays.push(udpRelay);
    const conditions = { link, isBlocked: () => false, getUplinkDelayMs: () => 0, filterPacket: () => true };
    options.livekit.ports = [this.port, await udpRelay.listen(this.port, conditions)];
    return { relay: { link }, options };
  }

  preparePage(page) {
    return page.addScriptTag({ path: this.clientPath });
  }

  #signToken(identity) {
    const claims = {
      iss: LIVEKIT_KEY,
      sub: identity,
      exp: Math.round(Date.now() / 1000) + 3600,
      video: { roomJoin: true, room: this.fixture.room },
    };
    const content = [{ alg: "HS256", typ: "JWT" }, claims]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    return `${content}.${createHmac("sha256", this.#secret).update(content).digest("base64url")}`;
  }
}
