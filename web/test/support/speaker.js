import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";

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
    // Without `norewinds`, an idle sink renders blocks of 2 s, and a new stream stalls until the current one ends.
    const modules = [
      "module-null-sink rate=48000 norewinds=1",
      `module-native-protocol-unix auth-anonymous=1 socket=${directory}/socket`,
    ];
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
    const recorder = this.#spawnRecorder("s16le", 8000);
    let samples = Buffer.alloc(0);
    for await (const chunk of recorder.stdout) {
      samples = Buffer.concat([samples, chunk]);
      if (samples.length < BYTES_PER_SECOND) continue;
      recorder.kill();
      return samples.some((byte) => byte !== 0);
    }
    throw new Error(`parec exited after ${samples.length} bytes, expected ${BYTES_PER_SECOND}`);
  }

  /** Returns a function that ends the recording, and returns its mono samples. */
  startRecording(sampleRate) {
    const recorder = this.#spawnRecorder("float32le", sampleRate);
    const recorded = buffer(recorder.stdout);
    return async () => {
      recorder.kill();
      const data = await recorded;
      return Float32Array.from({ length: Math.floor(data.length / 4) }, (_, index) => data.readFloatLE(4 * index));
    };
  }

  #spawnRecorder(format, sampleRate) {
    const commandArguments = [
      "--device=null.monitor",
      `--format=${format}`,
      `--rate=${sampleRate}`,
      "--channels=1",
      "--latency-msec=20",
    ];
    return spawn("parec", commandArguments, { env: this.environment, stdio: ["ignore", "pipe", "inherit"] });
  }
}
