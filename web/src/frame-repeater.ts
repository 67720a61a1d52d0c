/**
 * Repeats the last frame of the canvas tracks. An encoder makes a keyframe only from its next input, and a canvas
 * that is not redrawn has none, so a slide would reach neither a new link nor a late joiner. Captured screens repeat by themselves.
 */

/** Bounds how long a late joiner waits for a picture. */
const REPEAT_INTERVAL_MS = 1000;
const RESTYLE_DURATION_MS = 100;

export class FrameRepeater {
  #sources: CanvasCaptureMediaStreamTrack[] = [];
  #timer?: number;

  setSources(sources: Iterable<MediaStreamTrack>): void {
    const previousSources = this.#sources;
    this.#sources = [...sources].filter((source): source is CanvasCaptureMediaStreamTrack => "canvas" in source);
    for (const source of this.#sources) {
      if (!previousSources.includes(source)) redrawCanvas(source.canvas);
    }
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

/** Rewrites one pixel. Chromium captures a canvas only when it is drawn, so an earlier picture gives no frame to repeat. */
function redrawCanvas(canvas: HTMLCanvasElement): void {
  try {
    // A blank canvas may have no context yet, and `getContext` would choose its type for the application.
    const context = hasPicture(canvas) ? canvas.getContext("2d") : null;
    context?.putImageData(context.getImageData(0, 0, 1, 1), 0, 0);
  } catch {
    // The canvas has no area, or is transferred. Chromium captures a displayed one when its `image-rendering` changes.
    const rendering = getComputedStyle(canvas).imageRendering === "pixelated" ? "auto" : "pixelated";
    canvas.animate({ imageRendering: [rendering, rendering] }, RESTYLE_DURATION_MS);
  }
}

function hasPicture(canvas: HTMLCanvasElement): boolean {
  const copy = new OffscreenCanvas(canvas.width, canvas.height).getContext("2d");
  copy?.drawImage(canvas, 0, 0);
  return copy?.getImageData(0, 0, canvas.width, canvas.height).data.some((value) => value !== 0) ?? false;
}
