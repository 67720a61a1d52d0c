/**
 * The state machine of one session: it finds the room's owner, detects its loss, resumes, and sends each
 * request until it has an outcome. The files of this directory correspond to those of Go's `clientstate`.
 *
 * It is pure. A driver calls `stepClient` with the time and the inputs that have arrived, and again after
 * `getNextTimeout`, and carries out the returned effects in order. All times are in milliseconds.
 */

import type { ErrorInfo, Join, Welcome } from "../protocol.js";
import { type Attempt, closeAttempts } from "./attempt.js";
import { advanceHandover, closePreviousTransport, type Handover, isMovingAsPlanned } from "./handover.js";
import type { ConnectionState, Effect, Input } from "./io.js";
import { advanceLeave, isJoinCanceled, type Leave, startLeave } from "./leave.js";
import { advancePrimary, closePrimary, handleClosed, handleOpened, handleReceived, type PrimaryConnection } from "./primary.js";
import { handleNetworkChanged, isProbeRecent } from "./probe.js";
import { RequestQueue } from "./requests.js";
import { createRoster, type Roster } from "./roster.js";
import { advanceSearch, type Search } from "./search.js";
import { advanceStandby, closeStandby, type Standby } from "./standby.js";
import { MAX_CLOCK_STEP_MS, RECONNECTING_TIMEOUT_MS, SEARCH_TICK_INTERVAL_MS, SILENCE_TIMEOUT_MS } from "./timers.js";
import {
  closeTransport,
  handleNegotiated,
  handlePathChanged,
  isMediaReady,
  recordStableState,
  type Transport,
} from "./transport.js";

export interface ClientConfig {
  /** The seeds: any nodes, or a load balancer. There is at least one. */
  urls: string[];
  join: Join;
  secret: string;
  /** If false, the client has a standby only for the moment of a planned handover. */
  keepStandby: boolean;
  /** Returns a number from 0 up to 1, for jitter. */
  getRandom: () => number;
}

export interface Client {
  readonly config: ClientConfig;
  readonly requests: RequestQueue;
  readonly handover: Handover;
  readonly effects: Effect[];
  state: ConnectionState;
  now: number;
  /** The run clock, which skips the periods in which the page was frozen or throttled. Fields named `...At` are on it. */
  uptime: number;
  /** The last accepted welcome, with its fallback URLs and standby kept up to date. */
  welcome?: Welcome;
  roster: Roster;
  /** The highest epoch that the client has seen. */
  epoch: number;
  lastGeneration: number;
  primary?: PrimaryConnection;
  attempts: Attempt[];
  search?: Search;
  /** The time of the last `networkChanged` at which the owner was responsive. */
  probeStartedAt: number;
  /** The time of the first wrong-cluster refusal with each code, since the last ordinary message. */
  readonly refusedSince: Map<string, number>;
  /** The cluster may have the session, even without a welcome. */
  hasSentJoin?: boolean;
  leave?: Leave;
  transport?: Transport;
  standby?: Standby;
  nextStandbyAt: number;
}

/** A client with a primary connection, which implies a welcome and a transport. */
export type AttachedClient = Client & Required<Pick<Client, "primary" | "welcome" | "transport">>;

export function isAttached(client: Client): client is AttachedClient {
  return client.primary !== undefined;
}

/** Returns a client that starts joining at its first step. */
export function createClient(config: ClientConfig, now: number): Client {
  return {
    config,
    requests: new RequestQueue(),
    handover: { startedAt: 0, announcedTime: -Infinity, selection: { isSwitching: false } },
    effects: [],
    state: "connecting",
    now,
    uptime: 0,
    roster: createRoster(0, []),
    epoch: 0,
    lastGeneration: 0,
    attempts: [],
    probeStartedAt: -Infinity,
    refusedSince: new Map(),
    nextStandbyAt: 0,
  };
}

/** Handles `inputs` in order, and then whatever is due at `now`. After the effect `ended` it does nothing. */
export function stepClient(client: Client, now: number, inputs: readonly Input[]): Effect[] {
  client.uptime += Math.min(now - client.now, MAX_CLOCK_STEP_MS);
  if (now > client.now) recordStableState(client);
  client.now = now;
  for (const input of inputs) {
    if (client.state !== "ended") handleInput(client, input);
  }
  if (client.state !== "ended") advanceLeave(client);
  if (client.state !== "ended") {
    advancePrimary(client);
    advanceSearch(client);
    advanceStandby(client);
    advanceHandover(client);
    publishState(client);
  }
  return client.effects.splice(0);
}

/** Returns how long the driver may wait for an input before the next step. */
export function getNextTimeout({ primary, search, transport, uptime }: Client): number {
  if (!primary || search || transport?.isIntentHeld) return SEARCH_TICK_INTERVAL_MS;
  return Math.min(MAX_CLOCK_STEP_MS, primary.receivedAt + SILENCE_TIMEOUT_MS - uptime, primary.nextPingAt - uptime);
}

export function endSession(client: Client, error: ErrorInfo): void {
  closePrimary(client);
  closeAttempts(client, () => true);
  closeStandby(client);
  closePreviousTransport(client);
  client.search = undefined;
  closeTransport(client);
  client.state = "ended";
  client.effects.push({ session: { type: "ended", error } });
}

function handleInput(client: Client, input: Input): void {
  switch (input.type) {
    case "opened":
      return handleOpened(client, input.generation);
    case "received":
      return handleReceived(client, input.generation, input.message);
    case "closed":
      return handleClosed(client, input.generation);
    case "submit":
      if (input.change.action === "leave") startLeave(client);
      return client.requests.addRequest(input.change, client.roster.sequence);
    case "networkChanged":
      return handleNetworkChanged(client);
    case "negotiated":
      return handleNegotiated(client, input.transportId, input.output);
    case "pathChanged":
      return handlePathChanged(client, input.transportId, input.state);
    case "abort":
      return endSession(client, input.error);
  }
}

function publishState(client: Client): void {
  const isConnected =
    isAttached(client) && client.uptime - client.primary.receivedAt < RECONNECTING_TIMEOUT_MS && isMediaReady(client);
  const wasConnected = client.state === "connected";
  if (isConnected === wasConnected || isJoinCanceled(client)) return;
  if (wasConnected && (isMovingAsPlanned(client) || isProbeRecent(client))) return;
  client.state = isConnected ? "connected" : "reconnecting";
  client.effects.push({ session: { type: "stateChanged", state: client.state } });
}
