/** Tells how large one element shows a video, and whether the user can see it. */

import { isFirefox } from "./firefox.js";

/** The size of a `<video>` that has neither a style nor a frame. */
const DEFAULT_WIDTH = 300;
const DEFAULT_HEIGHT = 150;
/** `:is` ignores a pseudo-class that the browser lacks. */
const PICTURE_IN_PICTURE_SELECTOR = ":is(:picture-in-picture)";
/** A video starts when its element is this close to the viewport, so that it plays when scrolling reveals it. */
const VIEWPORT_MARGIN = "200px";
/** Keeps a video playing through a change of layout, because a restart needs a keyframe. */
const HIDE_DELAY_MS = 1000;
/** A higher density improves a camera's picture too little for its bitrate. */
const MAX_PIXEL_RATIO = 2;

export class ElementWatcher {
  readonly #element: HTMLVideoElement;
  readonly #handleChange: () => void;
  readonly #lifetime = new AbortController();
  #isInViewport = true;
  #isHidden = false;
  #hideTimer?: number;
  /** The last size that differed from the video's own, and that the page has therefore set. */
  #styledSize?: { width: number; height: number };

  /** `handleChange` is called when the result of `measureHeight` may have changed. */
  constructor(element: HTMLVideoElement, handleChange: () => void) {
    this.#element = element;
    this.#handleChange = handleChange;
    const { signal } = this.#lifetime;
    const handleIntersection = (entries: IntersectionObserverEntry[]): void => {
      this.#isInViewport = entries.at(-1)?.isIntersecting ?? true;
      this.#updateVisibility();
    };
    const observers = [
      new ResizeObserver(this.#updateVisibility),
      new IntersectionObserver(handleIntersection, { rootMargin: VIEWPORT_MARGIN }),
    ];
    for (const observer of observers) observer.observe(element);
    signal.onabort = () => observers.forEach((observer) => observer.disconnect());
    for (const type of ["resize", "enterpictureinpicture", "leavepictureinpicture"]) {
      element.addEventListener(type, this.#updateVisibility, { signal });
    }
    document.addEventListener("visibilitychange", this.#updateVisibility, { signal });
    this.#updateVisibility();
  }

  stop(): void {
    this.#lifetime.abort();
    clearTimeout(this.#hideTimer);
  }

  /** Returns the rows of pixels that the element can show: 0 while it is hidden, and Infinity if its size is no limit. */
  measureHeight(): number {
    const element = this.#element;
    if (!this.#isLaidOutByPage()) return Infinity;
    if (this.#isHidden) return 0;
    const { clientWidth, clientHeight, videoWidth, videoHeight } = element;
    // An element without an area is about to be hidden.
    const { width, height } = clientHeight > 0 ? { width: clientWidth, height: clientHeight } : (this.#styledSize ?? {});
    if (width === undefined || height === undefined) return Infinity;
    if (width !== (videoWidth || DEFAULT_WIDTH) || height !== (videoHeight || DEFAULT_HEIGHT))
      this.#styledSize = { width, height };
    // An element that takes its size from the video would otherwise keep the smallest layer that it ever had.
    else if (width !== this.#styledSize?.width && height !== this.#styledSize?.height) return Infinity;
    const heightAtFullWidth = videoWidth > 0 ? (width * videoHeight) / videoWidth : height;
    const isCropped = !["contain", "scale-down"].includes(getComputedStyle(element).objectFit);
    return (
      Math.max(1, (isCropped ? Math.max : Math.min)(height, heightAtFullWidth)) * Math.min(devicePixelRatio, MAX_PIXEL_RATIO)
    );
  }

  /** An element outside the document feeds something else, such as a canvas. */
  #isLaidOutByPage(): boolean {
    const element = this.#element;
    return element.isConnected && element.ownerDocument === document && !element.matches(PICTURE_IN_PICTURE_SELECTOR);
  }

  readonly #updateVisibility = (): void => {
    // A page cannot detect Firefox's picture-in-picture window, which plays while the tab is hidden.
    const isVisible = this.#isInViewport && (!document.hidden || isFirefox());
    if (isVisible) {
      clearTimeout(this.#hideTimer);
      this.#hideTimer = undefined;
      this.#isHidden = false;
    } else {
      this.#hideTimer ??= setTimeout(() => {
        this.#isHidden = true;
        this.#handleChange();
      }, HIDE_DELAY_MS);
    }
    this.#handleChange();
  };
}
