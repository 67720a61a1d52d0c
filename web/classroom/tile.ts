import { createElement, getElement, setBadge } from "./dom.js";

export interface TileState {
  name: string;
  badge: string;
  showsVideo: boolean;
}

/** One cell of the video grid: a participant or a shared screen. */
export class Tile {
  readonly video = Object.assign(createElement("video", ""), { autoplay: true, muted: true, playsInline: true });
  readonly #avatar = createElement("span", "avatar");
  readonly #name = createElement("bdi", "name");
  readonly #badge = createElement("span", "badge");
  readonly element = createElement(
    "figure",
    "tile",
    this.#avatar,
    this.video,
    createElement("figcaption", "", this.#name, this.#badge),
  );

  constructor(kind: "camera" | "screen") {
    this.element.classList.add(kind);
    getElement("grid").append(this.element);
    layOutGrid();
  }

  renderState({ name, badge, showsVideo }: TileState): void {
    const [initial = ""] = name;
    this.#avatar.textContent = initial.toUpperCase();
    this.#name.textContent = name;
    this.video.style.visibility = showsVideo ? "" : "hidden";
    setBadge(this.#badge, badge);
  }

  remove(): void {
    this.element.remove();
    layOutGrid();
  }
}

function layOutGrid(): void {
  const grid = getElement("grid");
  grid.style.setProperty("--column-count", String(Math.ceil(Math.sqrt(grid.childElementCount))));
}
