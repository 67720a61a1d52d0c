import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

import { waitUntil } from "./wait.js";

const BYTES_PER_SECOND = 2 * 8000;

/** A PulseAudio server with one virtual speaker. Without an output device, Firefox starts no `AudioContext`. */
export class Speaker {
  #directory = mkdtempSync(join(tmpdir(), "rsfu-speaker-"));
  #server;

  /** The environment of a process that plays on this speaker. */
  get environment() {
    return { ...process.env, PULSE_SERVER: `unix:${this.#directory}/socket` };
  }

  async start() {
    const directory = this.#directory;
    const modules = ["module-null-sink", `module-native-protocol-unix auth-anonymous=1 socket=${directory}/socket`];
    const commandArguments = ["-n", "--exit-idle-time=-1", "--disable-shm", ...modules.map((module) => `--load=${module}`)];
    const env = { ...process.env, HOME: directory, XDG_RUNTIME_DIR: directory };
    this.#server = spawn("pulseaudio", commandArguments, { env, stdio: "ignore" });
    await once(this.#server, "spawn");
    await waitUntil("PulseAudio listens", () => existsSync(`${directory}/socket`));
  }

  stop() {
    this.#server.kill("SIGKILL");
    rmSync(this.#directory, { recursive: true, force: true });
  }

  /** Reports whether any sample that the speaker plays in the next second differs from 0. */
  async detectSound() {
    const commandArguments = ["--device=null.monitor", "--format=s16le", "--rate=8000", "--channels=1", "--latency-msec=50"];
    const recorder = spawn("parec", commandArguments, { env: this.environment, stdio: ["ignore", "pipe", "inherit"] });
    let samples = Buffer.alloc(0);
    for await (const chunk of recorder.stdout) {
      samples = Buffer.concat([samples, chunk]);
      if (samples.length < BYTES_PER_SECOND) continue;
      recorder.kill();
      return samples.some((byte) => byte !== 0);
    }
    throw new Error(`parec exited after ${samples.length} bytes, expected ${BYTES_PER_SECOND}`);
  }
}
