import { assertLocalTrack, type LocalTrack } from "./local-track.js";

export interface JoinOptions {
  /** The ws:// or wss:// URLs of any nodes, or of a load balancer. */
  urls: string[];
  /** A JWT from the application's backend. Without it, the join calls `getToken`. */
  token?: string;
  /**
   * Returns a new JWT. With it, a session that has expired, as on a locked phone, joins again with its tracks, mutes and
   * subscriptions. If it throws, the session ends with `token_unavailable`.
   */
  getToken?: () => string | PromiseLike<string>;
  /** Tracks to publish together with the join. */
  tracks?: LocalTrack[];
  /** Subscribes to every track that is not explicitly unsubscribed. Default: true. */
  autoSubscribe?: boolean;
  /** Keeps a second, idle link to the node that takes the room next. Default: true. */
  standby?: boolean;
  /**
   * Sends each open microphone to the standby too, and plays the standby's copies while the room's node is late.
   * That shortens the gap after a failure from 170 or 350 ms to about 50. It is off by default, because it repeats the sound
   * of a short stall, and makes a planned move slightly audible. Turn it on where nodes fail more often than they stall.
   * journal/decisions/hedged-audio.md has the measurements.
   */
  hedgedAudio?: boolean;
  /**
   * Lets the standby continue this transport in Chromium and Firefox, so that a takeover costs no keyframe and no audio. It has
   * no effect unless the nodes run with `--moving-transport`. `false` keeps the page's keys on one node, and its room on its
   * second links. Default: `true`.
   */
  movingTransport?: boolean;
  /** `relay` sends media only through the cluster's TURN servers. Default: `all`. */
  iceTransportPolicy?: RTCIceTransportPolicy;
  /** How long to try until a node accepts the join. Default: 15,000. */
  timeoutMs?: number;
}

export type ResolvedJoinOptions = JoinOptions & Required<Omit<JoinOptions, "token" | "getToken">>;

const DEFAULT_JOIN_TIMEOUT_MS = 15_000;
/** A longer delay overflows `setTimeout`. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/** Returns `options` with the defaults filled in, or throws a TypeError. */
export function resolveJoinOptions(options: JoinOptions): ResolvedJoinOptions {
  const {
    urls,
    token,
    getToken,
    tracks = [],
    autoSubscribe = true,
    standby = true,
    hedgedAudio = false,
    movingTransport = true,
    iceTransportPolicy = "all",
    timeoutMs = DEFAULT_JOIN_TIMEOUT_MS,
  } = options;
  if (!Array.isArray(urls) || urls.length === 0 || !urls.every((url) => /^wss?:\/\//.test(url))) {
    throw new TypeError(`urls is ${JSON.stringify(urls)}, expected an array of one or more ws:// or wss:// URLs`);
  }
  if (getToken !== undefined && typeof getToken !== "function")
    throw new TypeError(`getToken has the type ${typeof getToken}, expected a function`);
  if (typeof (token ?? (getToken && "")) !== "string")
    throw new TypeError(`token has the type ${typeof token}, expected a string`);
  tracks.forEach(assertLocalTrack);
  if (!["all", "relay"].includes(iceTransportPolicy)) {
    throw new TypeError(`iceTransportPolicy is ${JSON.stringify(iceTransportPolicy)}, expected "all" or "relay"`);
  }
  if (!(timeoutMs > 0 && timeoutMs <= MAX_TIMEOUT_MS))
    throw new TypeError(`timeoutMs is ${timeoutMs}, expected 1 to ${MAX_TIMEOUT_MS}`);
  return {
    urls,
    token: token?.trim(),
    getToken,
    tracks,
    autoSubscribe,
    standby,
    hedgedAudio,
    movingTransport,
    iceTransportPolicy,
    timeoutMs,
  };
}

/** Returns the result of `getToken`, or rejects. */
export async function fetchToken({ getToken }: JoinOptions): Promise<string> {
  const token = await getToken?.();
  if (typeof token !== "string") throw new TypeError(`the result of getToken has the type ${typeof token}, expected a string`);
  return token.trim();
}
