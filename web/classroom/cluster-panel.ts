/** The nodes with their fault buttons, and each room's owner and epoch. */

import { fetchCluster, type NodeStatus, type RoomStatus, runNodeAction } from "./api.js";
import { createElement, getElement, setBadge, setClickHandler } from "./dom.js";

const POLL_INTERVAL_MS = 400;

/** The panel is empty while `rsfu dev` does not respond. */
export async function runClusterPanel(): Promise<never> {
  let renderedText = "";
  for (;;) {
    const cluster = await fetchCluster().catch(() => ({ nodes: [], rooms: [] }));
    const text = JSON.stringify(cluster);
    // Replacing an unchanged button would lose its focus, or a click in progress.
    if (text !== renderedText) {
      getElement("nodes").replaceChildren(...cluster.nodes.map((node) => renderNode(node, cluster.rooms)));
      getElement("rooms").replaceChildren(...cluster.rooms.map(renderRoom));
    }
    renderedText = text;
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

function renderNode({ name, state }: NodeStatus, rooms: RoomStatus[]): HTMLElement {
  const createButton = (label: string, action: string): HTMLElement => {
    const button = createElement("button", "", label);
    button.ariaLabel = `${label} ${name}`;
    button.disabled = state === "stopped" && action !== "restart";
    setClickHandler(button, () => runNodeAction(name, action));
    return button;
  };
  const heading = createElement("div", "", createElement("strong", "", name), setBadge(createElement("span", "badge"), state));
  const buttons = [
    createButton("Kill", "kill"),
    state === "paused" ? createButton("Resume", "resume") : createButton("Pause", "pause"),
    createButton(state === "stopped" ? "Start" : "Restart", "restart"),
  ];
  return createElement(
    "li",
    rooms.some((room) => room.owner === name) ? "owner" : "",
    heading,
    createElement("div", "", ...buttons),
  );
}

function renderRoom({ name, owner, epoch, reason }: RoomStatus): HTMLElement {
  return createElement(
    "li",
    "",
    createElement("strong", "", name),
    createElement("p", "", `${owner} · epoch ${epoch} · ${reason}`),
  );
}
