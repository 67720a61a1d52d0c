/** The class chat. It needs no code for reconnects: the SDK delivers each message once. */

import type { Message, Session } from "../src/index.js";
import { createElement, getElement, showError } from "./dom.js";

const TOPIC = "chat";

/** Must precede the join, so that no message is missed. */
export function enableChat(session: Session): void {
  const form = getElement("chat-form") as HTMLFormElement;
  const input = getElement("chat-input") as HTMLInputElement;
  getElement("chat-messages").replaceChildren();
  session.on("message", (message) => message.topic === TOPIC && showMessage(message));
  session.on("ended", () => (getElement("chat").hidden = true));
  form.onsubmit = (event) => {
    event.preventDefault();
    const text = input.value;
    const pendingItem = getElement("chat-pending").appendChild(createElement("li", "", text));
    input.value = "";
    session
      .send(TOPIC, text)
      .catch((error: unknown) => {
        input.value ||= text;
        showError(error);
      })
      .finally(() => pendingItem.remove());
  };
}

/** Shows the chat with the messages from before the join. */
export async function showChatHistory(session: Session): Promise<void> {
  getElement("chat").hidden = false;
  for await (const message of session.readHistory({ topic: TOPIC })) showMessage(message);
}

/** Inserts by sequence, because new messages can arrive while the history is read. */
function showMessage({ sequence, name = "Notice", data, to }: Message): void {
  const list = getElement("chat-messages");
  const item = createElement(
    "li",
    "",
    createElement("strong", "", to ? `${name} (private)` : name),
    createElement("bdi", "", data),
  );
  item.value = sequence;
  let next: HTMLLIElement | null = null;
  let previous = list.lastElementChild as HTMLLIElement | null;
  while (previous && previous.value > sequence)
    [next, previous] = [previous, previous.previousElementSibling as HTMLLIElement | null];
  list.insertBefore(item, next);
}
