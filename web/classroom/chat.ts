/** The class chat. It needs no code for reconnects: the SDK delivers each message once. */

import type { Message, Session } from "../src/index.js";
import { createElement, getElement, showError } from "./dom.js";
import { describeGroup } from "./groups.js";

export const CHAT_TOPIC = "chat";

/** Must precede the join, so that no message is missed. */
export function enableChat(session: Session): void {
  const form = getElement("chat-form") as HTMLFormElement;
  const input = getElement("chat-input") as HTMLInputElement;
  getElement("chat-messages").replaceChildren();
  session.on("message", (message) => message.topic === CHAT_TOPIC && showMessage(message));
  form.onsubmit = (event) => {
    event.preventDefault();
    const text = input.value;
    const pendingItem = getElement("chat-pending").appendChild(createElement("li", "", text));
    input.value = "";
    session
      .send(CHAT_TOPIC, text)
      .catch((error: unknown) => {
        input.value ||= text;
        showError(error);
      })
      .finally(() => pendingItem.remove());
  };
}

/** Inserts by sequence, because new messages can arrive while the history is read. A new group's history repeats some. */
export function showMessage({ sequence, name = "Notice", data, to, group }: Message): void {
  const audience = to ? "private" : group && describeGroup(group);
  const list = getElement("chat-messages");
  const item = createElement(
    "li",
    "",
    createElement("strong", "", audience ? `${name} (${audience})` : name),
    createElement("bdi", "", data),
  );
  item.value = sequence;
  let next: HTMLLIElement | null = null;
  let previous = list.lastElementChild as HTMLLIElement | null;
  while (previous && previous.value > sequence)
    [next, previous] = [previous, previous.previousElementSibling as HTMLLIElement | null];
  if (previous?.value !== sequence) list.insertBefore(item, next);
}
