/**
 * Repeats the last frame of the canvas tracks. An encoder makes a keyframe only from its next input, and a canvas
 * that is not redrawn has none, so a slide would reach neither a new link nor a late joiner. Captured screens repeat by themselves.
 */

/** Bounds how long a late joiner waits for a picture. */
const REPEAT_INTERVAL_MS = 1000;

export class FrameRepeater {
  #sources: MediaStreamTrack[] = [];
  #timer?: number;

  setSources(sources: Iterable<MediaStreamTrack>): void {
    this.#sources = [...sources].filter((source) => "canvas" in source);
    if (this.#sources.length > 0) {
      this.#timer ??= setInterval(this.repeatFrames, REPEAT_INTERVAL_MS);
    } else {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
  }

  /** Chromium sends the last frame to every sink of a source when it gets a new sink. `requestFrame` waits for a redraw. */
  readonly repeatFrames = (): void => {
    for (const source of this.#sources) {
      const sink = document.createElement("video");
      sink.srcObject = new MediaStream([source]);
      setTimeout(() => (sink.srcObject = null), REPEAT_INTERVAL_MS);
    }
  };
}
