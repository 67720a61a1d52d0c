import { describeError } from "./errors.js";

export function getElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id "${id}"`);
  return element;
}

/** A string in `children` becomes a text node, so markup in it is not interpreted. */
export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  className: string,
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Shows `state` in `badge`. The empty string hides it. */
export function setBadge(badge: HTMLElement, state: string): HTMLElement {
  badge.textContent = badge.dataset.state = state;
  return badge;
}

export function renderToggle(id: string, isActive: boolean, label: string): void {
  getElement(id).textContent = label;
  getElement(id).classList.toggle("active", isActive);
}

export function showError(error: unknown): void {
  getElement("notice").textContent = describeError(error);
}

/** Runs `action` on each click of `button`, and shows its failure. */
export function setClickHandler(button: HTMLElement, action: () => Promise<unknown>): void {
  button.onclick = () => {
    getElement("notice").textContent = "";
    action().catch(showError);
  };
}
