import type { ParticipantProfile, Session } from "../src/index.js";
import { createElement, getElement, setBadge, setClickHandler } from "./dom.js";
import { hasRaisedHand } from "./hands.js";

export interface TileState {
  profile: ParticipantProfile;
  /** Follows the name, in parentheses. */
  note?: string;
  badge: string;
  showsVideo: boolean;
  /** The participant is in another breakout group. */
  isHidden?: boolean;
}

/** A participant in the video grid, or a shared screen on the stage above it. */
export class Tile {
  readonly video = Object.assign(createElement("video", ""), { autoplay: true, muted: true, playsInline: true });
  readonly #avatar = createElement("span", "avatar");
  readonly #name = createElement("bdi", "name");
  readonly #badge = createElement("span", "badge");
  readonly #hand = createElement("span", "hand", "hand raised");
  readonly #quality = createElement("span", "quality");
  readonly element = createElement(
    "figure",
    "tile",
    this.#avatar,
    this.video,
    createElement("div", "badges", this.#badge, this.#hand, this.#quality),
    createElement("figcaption", "", this.#name),
  );

  constructor(kind: "camera" | "screen") {
    this.element.classList.add(kind);
    if (kind === "screen") {
      getElement("stage").prepend(this.element);
      const button = Object.assign(createElement("button", "", "Full screen"), { hidden: !document.fullscreenEnabled });
      setClickHandler(button, () => (document.fullscreenElement ? document.exitFullscreen() : this.element.requestFullscreen()));
      this.element.onfullscreenchange = () =>
        (button.textContent = document.fullscreenElement ? "Exit full screen" : "Full screen");
      this.#name.after(button);
    } else {
      getElement("grid").append(this.element);
    }
    layOutGrid();
  }

  renderState({ profile, note, badge, showsVideo, isHidden = false }: TileState): void {
    const [initial = ""] = profile.name;
    this.#avatar.textContent = initial.toUpperCase();
    this.#name.textContent = note ? `${profile.name} (${note})` : profile.name;
    this.#hand.hidden = !hasRaisedHand(profile) || this.element.classList.contains("screen");
    this.element.classList.toggle("tutor", profile.attributes.role === "tutor");
    this.video.style.visibility = showsVideo ? "" : "hidden";
    setBadge(this.#badge, badge);
    this.element.hidden = isHidden;
    layOutGrid();
  }

  /** Shows whether `identity` speaks, and how good its connection is. */
  renderActivity(session: Session, identity: string): void {
    const { level, cause } = session.getQuality(identity);
    this.element.classList.toggle("speaking", session.speakers.includes(identity));
    this.#quality.textContent = level === "good" ? "" : cause === "server_load" ? "busy server" : `${level} connection`;
  }

  remove(): void {
    this.element.remove();
    layOutGrid();
  }
}

function layOutGrid(): void {
  const grid = getElement("grid");
  const sideLength = Math.sqrt(grid.querySelectorAll(".tile:not([hidden])").length);
  grid.style.setProperty("--column-count", String(Math.ceil(sideLength)));
  grid.style.setProperty("--narrow-column-count", String(Math.floor(sideLength)));
}
