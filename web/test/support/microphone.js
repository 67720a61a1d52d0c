import { mkdirSync, renameSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";

const SAMPLE_RATE = 48_000;
const HEADER_BYTES = 44;

/** Returns one second of a voiced sound with a changing pitch and four syllables, which can be looped. */
function computeSample(time) {
  const phase = 160 * time + 6 * Math.sin(2 * Math.PI * time);
  const harmonics = [1, 2, 3, 4, 5, 6].reduce((sum, index) => sum + Math.sin(2 * Math.PI * index * phase) / index, 0);
  return harmonics * (0.15 + 0.1 * Math.sin(2 * Math.PI * 4 * time));
}

/**
 * Writes a WAV file for Chromium's fake microphone, and returns its path. The default sound is a beep between silences,
 * which the SDK suppresses, so a test could not tell them from an interruption.
 */
export function writeMicrophoneFile() {
  const wav = Buffer.alloc(HEADER_BYTES + 2 * SAMPLE_RATE);
  wav.write("RIFF....WAVEfmt ");
  wav.writeUInt32LE(wav.length - 8, 4);
  // The format's size; PCM with one channel; samples and bytes per second; 2 bytes and 16 bits per sample.
  [16, 0x1_0001, SAMPLE_RATE, 2 * SAMPLE_RATE, 0x10_0002].forEach((value, index) => wav.writeUInt32LE(value, 16 + 4 * index));
  wav.write("data", HEADER_BYTES - 8);
  wav.writeUInt32LE(2 * SAMPLE_RATE, HEADER_BYTES - 4);
  for (let index = 0; index < SAMPLE_RATE; index++) {
    wav.writeInt16LE(Math.round(32_767 * computeSample(index / SAMPLE_RATE)), HEADER_BYTES + 2 * index);
  }
  // Another test process may be reading the file.
  const path = join(import.meta.dirname, "../../dist/microphone.wav");
  mkdirSync(dirname(path), { recursive: true });
  writeFileSync(`${path}.${process.pid}`, wav);
  renameSync(`${path}.${process.pid}`, path);
  return path;
}
