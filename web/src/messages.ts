/** The application's side of messages: it checks them before they are sent, and pages through the history. */

import type { Emit } from "./emitter.js";
import { RsfuError } from "./error.js";
import {
  BYTES_PER_COST_UNIT,
  type HistoryPage,
  type HistoryQuery,
  LOSSY_RATE,
  MAX_CONTENT_BYTES,
  MAX_LOSSY_CONTENT_BYTES,
  MAX_RECIPIENTS,
  type MessageContent,
  type MessageInfo,
} from "./protocol.js";
import type { Input, SessionEffect } from "./state/io.js";
import { assertGroup, assertKey, assertName, countTextBytes, createInvalidMessageError } from "./text.js";

/** With the `u` flag, only an unpaired surrogate has the category Cs. UTF-8 cannot encode one. */
const UNPAIRED_SURROGATE = /\p{Cs}/u;

export interface LossyMessage {
  /** The sender's identity, or the empty string for a hidden participant. */
  from: string;
  topic: string;
  /** The sender's text. Insert it into a page as text, never as HTML. */
  data: string;
  /** The recipients of a private message. */
  to?: string[];
  /** The breakout group for which the message is, unless it is private or for everyone. */
  group?: string;
}

export interface Message extends Omit<LossyMessage, "from"> {
  /** The message's position among the room's events. */
  sequence: number;
  /** The sender's identity, or undefined if the application's backend or a hidden participant is the sender. */
  from?: string;
  /** The sender's display name, or else `from`. */
  name?: string;
  /** The server's clock when the message was saved. */
  time: Date;
}

export interface SendOptions {
  /** Makes the message private to these identities and its sender. It must not be empty. */
  to?: readonly string[];
  /** Addresses that breakout group, or `*` for all, which needs the `groups` grant. The default is the session's own group. */
  group?: string;
}

export interface HistoryOptions {
  topic?: string;
  /** Omits the messages up to this sequence. */
  after?: number;
  /** Adds the messages since the join, which the `message` event reports too. */
  includeLive?: boolean;
}

export interface MessageEvents {
  /** A durable message, the session's own included: exactly once, and in the order of `roomEvent`. */
  message: [message: Message];
  /** A lossy message of another participant. */
  lossyMessage: [message: LossyMessage];
}

interface PendingRead {
  resolve: (page: HistoryPage) => void;
  reject: (reason: RsfuError) => void;
}

export class Messages {
  readonly #emit: Emit<MessageEvents>;
  readonly #queueInput: (input: Input) => void;
  readonly #getDefaultGroup: () => string | undefined;
  /** In the order of their queries. */
  readonly #reads: PendingRead[] = [];
  #isEnabled = false;
  #identity?: string;
  #sessionId?: string;
  #grantedTopics: readonly string[] = [];
  /** The last event that the session does not receive. */
  #joinSequence = 0;
  /** When the token bucket of lossy messages is full again. */
  #lossyFullAt = 0;

  /** `queueInput` throws unless the session accepts inputs. */
  constructor(emit: Emit<MessageEvents>, queueInput: (input: Input) => void, getDefaultGroup: () => string | undefined) {
    this.#getDefaultGroup = getDefaultGroup;
    this.#emit = emit;
    this.#queueInput = queueInput;
  }

  /** Returns the content of a durable message, or throws. */
  buildContent(topic: string, data: string, options: SendOptions): MessageContent {
    const content = buildContent(topic, data, options, MAX_CONTENT_BYTES, this.#getDefaultGroup());
    this.assertEnabled();
    return content;
  }

  /** Makes the checks of the owner, which would drop the message without a reply. */
  sendLossy(topic: string, data: string, options: SendOptions): boolean {
    const content = buildContent(topic, data, options, MAX_LOSSY_CONTENT_BYTES, this.#getDefaultGroup());
    this.assertEnabled();
    if (!this.#grantedTopics.some((granted) => granted === topic || granted === "*")) {
      throw new RsfuError({ code: "permission_denied", message: `grants do not allow sending on topic ${topic}` });
    }
    const now = performance.now();
    const cost = 1 + Math.floor(countBytes(content) / BYTES_PER_COST_UNIT);
    const fullAt = Math.max(this.#lossyFullAt, now) + (cost * 1000) / LOSSY_RATE;
    if (fullAt - now > 1000) return false;
    this.#lossyFullAt = fullAt;
    this.#queueInput({ type: "sendLossy", message: content });
    return true;
  }

  async *readHistory({ topic, after = 0, includeLive = false }: HistoryOptions): AsyncGenerator<Message, void> {
    if (topic !== undefined) assertKey("topic", topic);
    if (!Number.isSafeInteger(after) || after < 0) throw new TypeError(`after is ${after}, expected a sequence`);
    this.assertEnabled();
    const before = includeLive ? undefined : this.#joinSequence + 1;
    for (let next: number | undefined = after; next !== undefined;) {
      const page: HistoryPage = await this.#readPage({ topic, after: next, before });
      if (page.error) throw new RsfuError(page.error);
      yield* (page.messages ?? []).map(toMessage);
      next = page.next;
    }
  }

  /** Must precede the listeners of `effect`, which may send. */
  recordEffect(effect: SessionEffect): void {
    if (effect.type === "messagesEnabled") {
      this.#isEnabled = true;
    } else if (effect.type === "attached" && this.#sessionId !== effect.welcome.session_id) {
      // The replay of a resume has every later change of the grants.
      this.#sessionId = effect.welcome.session_id;
      this.#identity = effect.welcome.identity;
      this.#grantedTopics = effect.welcome.grants.send ?? [];
      this.#joinSequence = effect.welcome.sequence;
    } else if (effect.type === "applied" && effect.event.type === "grants_changed" && effect.event.identity === this.#identity) {
      this.#grantedTopics = effect.event.grants.send ?? [];
    }
  }

  /** Passes what `effect` has of messages to the application. */
  deliverEffect(effect: SessionEffect): void {
    if (effect.type === "applied" && effect.event.type === "message") {
      this.#emit("message", toMessage(effect.event.message));
    } else if (effect.type === "lossyReceived") {
      const { from = "", topic, data, to, group } = effect.message;
      this.#emit("lossyMessage", { from, topic, data, to, group });
    } else if (effect.type === "historyRead") {
      this.#reads.shift()?.resolve(effect.page);
    }
  }

  failAllReads(reason: RsfuError): void {
    for (const read of this.#reads.splice(0)) read.reject(reason);
  }

  #readPage(query: Omit<HistoryQuery, "id">): Promise<HistoryPage> {
    this.#queueInput({ type: "readHistory", query });
    return new Promise((resolve, reject) => this.#reads.push({ resolve, reject }));
  }

  /** Throws before the first join. Unlike `Session.attachment`, the result is kept during a rejoin. */
  getIdentity(): string {
    if (this.#identity === undefined) throw new Error("messages and attributes are available once join has resolved");
    return this.#identity;
  }

  /** Throws unless the cluster takes messages and attributes. */
  assertEnabled(): void {
    this.getIdentity();
    if (this.#isEnabled) return;
    throw new RsfuError({
      code: "not_finalized",
      message: "the cluster takes messages, attributes and groups only after `rsfu upgrade finalize`",
    });
  }
}

function toMessage({ sequence = 0, from, name = from, time_unix_ms: unixMs = 0, topic, data, to, group }: MessageInfo): Message {
  return { sequence, from, name, time: new Date(unixMs), topic, data, to, group };
}

/** Refuses whatever a node would, because a node ends the connection on an invalid message. */
function buildContent(
  topic: string,
  data: string,
  options: SendOptions,
  maxBytes: number,
  defaultGroup?: string,
): MessageContent {
  assertKey("topic", topic);
  if (typeof data !== "string") throw new TypeError(`data has the type ${typeof data}, expected a string`);
  if (UNPAIRED_SURROGATE.test(data)) throw createInvalidMessageError("data has an unpaired surrogate");
  const to = copyRecipients(options);
  if (options.group !== undefined) assertGroup(options.group);
  if (to && options.group) throw createInvalidMessageError("message has both to and group, expected at most one");
  const content = { topic, data, to, group: to ? undefined : (options.group ?? defaultGroup) };
  const byteCount = countBytes(content);
  if (byteCount > maxBytes) {
    const message = `topic, data and to have ${byteCount} bytes together, the limit is ${maxBytes}`;
    throw new RsfuError({ code: "message_too_large", message });
  }
  return content;
}

/** Refuses every form of `options` that looks private but names nobody, because everyone would receive the message. */
function copyRecipients(options: SendOptions): string[] | undefined {
  if (
    typeof options !== "object" ||
    Array.isArray(options) ||
    Object.keys(options).some((key) => key !== "to" && key !== "group")
  ) {
    throw new TypeError("options must be an object with no other properties than to and group");
  }
  if (options.to === undefined) return undefined;
  if (!Array.isArray(options.to)) throw new TypeError(`to has the type ${typeof options.to}, expected an array of identities`);
  const to = Array.from(options.to as readonly string[]);
  if (to.length === 0 || to.length > MAX_RECIPIENTS) {
    throw createInvalidMessageError(`to has ${to.length} identities, expected 1 to ${MAX_RECIPIENTS}`);
  }
  for (const identity of to) assertName("each recipient", identity);
  return to;
}

function countBytes({ topic, data, to = [] }: MessageContent): number {
  return countTextBytes([topic, data, ...to].join(""));
}
