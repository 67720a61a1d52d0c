/** Lossy messages and reads of the history. Durable messages need no state here: they are requests and events. */

import { CAPABILITY_MESSAGES, type HistoryPage, isFinalError, type MessageContent, type MessageInfo } from "../protocol.js";
import { isOpen, sendOnLink } from "./link.js";
import type { Client, Messenger } from "./model.js";
import { RESEND_DELAY_MS } from "./timers.js";

export function createMessenger(): Messenger {
  return { queries: [], lastQueryId: 0, received: [], resendAt: 0 };
}

/** Takes the capabilities of an owner. None lacks `CAPABILITY_MESSAGES` after one has had it. */
export function recordCapabilities({ messenger, effects }: Client, capabilities: readonly string[] = []): void {
  if (messenger.isEnabled || !capabilities.includes(CAPABILITY_MESSAGES)) return;
  messenger.isEnabled = true;
  effects.push({ session: { type: "messagesEnabled" } });
}

/** Drops the message unless the session is attached. */
export function sendLossy(client: Client, lossy: MessageContent): void {
  if (client.primary && isOpen(client.ownerLink)) sendOnLink(client, client.ownerLink, { lossy });
}

/** Omits the session's own messages, which the owner sends along with those of others. */
export function handleLossy({ effects, welcome }: Client, messages: readonly MessageInfo[]): void {
  for (const message of messages) {
    if (message.from !== welcome?.identity) effects.push({ session: { type: "lossyReceived", message } });
  }
}

/** Sends the first query once to each attachment, and again after a `retry`. */
export function sendQueryIfDue(client: Client): void {
  const { messenger, ownerLink, primary } = client;
  const [query] = messenger.queries;
  if (!query || !primary || !isOpen(ownerLink) || messenger.sentTo === primary || client.uptime < messenger.resendAt) return;
  messenger.sentTo = primary;
  messenger.received = [];
  sendOnLink(client, ownerLink, { history: { ...query, id: ++messenger.lastQueryId } });
}

export function handlePage({ effects, messenger, uptime }: Client, page: HistoryPage): void {
  if (!messenger.sentTo || page.id !== messenger.lastQueryId) return;
  messenger.received.push(...(page.messages ?? []));
  if (page.partial) return;
  messenger.sentTo = undefined;
  if (page.error && !isFinalError(page.error)) {
    messenger.resendAt = uptime + RESEND_DELAY_MS;
  } else {
    messenger.queries.shift();
    effects.push({ session: { type: "historyRead", page: { ...page, messages: messenger.received.splice(0) } } });
  }
}
