// Writes the camera clip of the benchmarks: a textured figure that moves before a textured background, with sensor noise.

import { open } from "node:fs/promises";

const [WIDTH, HEIGHT] = [1280, 720];
/** The motion is periodic, so Chromium's loop over the file has no scene cut. */
const FRAME_COUNT = 90;
const NOISE_AMPLITUDE = 3;

function getTexture(x, y) {
  const coarse = Math.sin(x / 97 + 2 * Math.sin(y / 71)) * Math.cos(y / 59);
  const medium = Math.sin(x / 17 + 3 * Math.sin(y / 29)) * Math.sin(y / 13 + Math.sin(x / 41));
  return 45 * coarse + 20 * medium + 8 * Math.sin(x / 2.3 + Math.sin(y / 7)) * Math.sin(y / 3.1);
}

function drawFrame(frameIndex, texture) {
  const phase = (2 * Math.PI * frameIndex) / FRAME_COUNT;
  const [shiftX, shiftY] = [Math.round(90 * Math.sin(phase)), Math.round(25 * Math.sin(2 * phase))];
  const frame = new Uint8Array(1.5 * WIDTH * HEIGHT);
  for (let y = 0; y < HEIGHT; y++) {
    for (let x = 0; x < WIDTH; x++) {
      const isFigure = ((x - shiftX - WIDTH / 2) / 260) ** 2 + ((y - shiftY - HEIGHT / 2) / 320) ** 2 < 1;
      const value = isFigure ? 25 - texture[(y - shiftY) * WIDTH + x - shiftX] : texture[y * WIDTH + x];
      frame[y * WIDTH + x] = 120 + value + NOISE_AMPLITUDE * (2 * Math.random() - 1);
      if (x % 2 || y % 2) continue;
      const chromaIndex = WIDTH * HEIGHT + (y * WIDTH) / 4 + x / 2;
      frame[chromaIndex] = 128 - value / 4;
      frame[chromaIndex + (WIDTH * HEIGHT) / 4] = isFigure ? 150 : 120;
    }
  }
  return frame;
}

/** Writes 3 s of 720p at 30 frames/s to `path`, in the Y4M format. */
export async function writeClip(path) {
  const texture = Float32Array.from({ length: WIDTH * HEIGHT }, (_, index) =>
    getTexture(index % WIDTH, Math.floor(index / WIDTH)),
  );
  const file = await open(path, "w");
  await file.write(`YUV4MPEG2 W${WIDTH} H${HEIGHT} F30:1 Ip A1:1 C420jpeg\n`);
  for (let frameIndex = 0; frameIndex < FRAME_COUNT; frameIndex++) {
    await file.write("FRAME\n");
    await file.write(drawFrame(frameIndex, texture));
  }
  await file.close();
}
