/**
 * The state machine of one session: it finds the room's owner, keeps a link to its standby, resumes, and sends each
 * request until it has an outcome. The files of this directory correspond to those of Go's `clientstate`. To avoid
 * import cycles, model.ts has the types, hello.ts the upper half of attempt.go, and replica.ts those of link.go and standby.go.
 *
 * It is pure. A driver calls `stepClient` with the time and the inputs that have arrived, and again after
 * `getNextTimeout`, and carries out the returned effects in order. All times are in milliseconds.
 */

import type { ServerMessage } from "../protocol.js";
import { selectActiveLink } from "./activation.js";
import { findAttempt } from "./attempt.js";
import { handleAttemptMessage, handleOpened } from "./hello.js";
import type { Effect, Input } from "./io.js";
import { hasUnsentPreferences, reportLayerDemand } from "./layers.js";
import { advanceLeave, endSession, startLeave } from "./leave.js";
import { closeConnection, findLink, findLinkByGeneration, hasReceivedWithin, isOpen } from "./link.js";
import { createMessenger, sendLossy, sendQueryIfDue } from "./messages.js";
import type { Client, ClientConfig } from "./model.js";
import { sendPings } from "./ping.js";
import { isAttached, sendRequests } from "./primary.js";
import { handleNetworkChanged } from "./probe.js";
import { reportQuality } from "./quality.js";
import { isWrongClusterRefusal } from "./refusal.js";
import { dialOwnerDirectlyIfDue } from "./relay.js";
import { advanceLinks, dialStandbyIfDue, handleLinkMessage } from "./replica.js";
import { RequestQueue } from "./requests.js";
import { createRoster } from "./roster.js";
import { advanceSearch, failAttempt, recordAnswer } from "./search.js";
import { reportPacketTime } from "./packet-time.js";
import { reportSpeakers } from "./speakers.js";
import { publishState } from "./state.js";
import { MAX_CLOCK_STEP_MS, MEDIA_SILENCE_TIMEOUT_MS, SEARCH_TICK_INTERVAL_MS, SILENCE_TIMEOUT_MS } from "./timers.js";
import { handleRestartNeeded, handleNegotiated, handlePathChanged, recordStableStates } from "./transport.js";

/** Returns a client that starts joining at its first step. */
export function createClient(config: ClientConfig, now: number): Client {
  return {
    config,
    requests: new RequestQueue(),
    messenger: createMessenger(),
    effects: [],
    state: "connecting",
    now,
    uptime: 0,
    roster: createRoster(0, []),
    epoch: 0,
    lastGeneration: 0,
    attempts: [],
    keptAliveTime: now,
    probeStartedAt: -Infinity,
    refusedSince: new Map(),
    promotionDeadline: 0,
    links: new Map(),
    nextStandbyAt: 0,
    servedAt: 0,
    mediaDeadline: 0,
    selection: {},
    layerDemand: new Map(),
    speakers: [],
    packetTimeMs: 0,
  };
}

/** Handles `inputs` in order, and then whatever is due at `now`. After the effect `ended` it does nothing. */
export function stepClient(client: Client, now: number, inputs: readonly Input[]): Effect[] {
  client.uptime += Math.min(now - client.now, MAX_CLOCK_STEP_MS);
  if (now > client.now) recordStableStates(client);
  client.now = now;
  for (const input of inputs) {
    if (client.state !== "ended") handleInput(client, input);
  }
  if (client.state !== "ended") advanceLeave(client);
  if (client.state !== "ended") {
    // Requests precede the offer that reflects them.
    sendRequests(client);
    sendQueryIfDue(client);
    advanceLinks(client);
    selectActiveLink(client);
    reportLayerDemand(client);
    reportSpeakers(client);
    reportPacketTime(client);
    reportQuality(client);
    advanceSearch(client);
    dialStandbyIfDue(client);
    dialOwnerDirectlyIfDue(client);
    sendPings(client);
    publishState(client);
  }
  return client.effects.splice(0);
}

/** Returns how long the driver may wait for an input before the next step. */
export function getNextTimeout(client: Client): number {
  const waitingLink = findLink(
    client,
    (link) => isOpen(link) && (link.transport.isIntentHeld === true || hasUnsentPreferences(client, link)),
  );
  if (!isAttached(client) || client.search || waitingLink) return SEARCH_TICK_INTERVAL_MS;
  if (!hasReceivedWithin(client, client.ownerLink, SILENCE_TIMEOUT_MS)) return SEARCH_TICK_INTERVAL_MS;
  const { receivedAt, nextPingAt } = client.ownerLink.connection;
  return Math.min(MAX_CLOCK_STEP_MS, receivedAt + SILENCE_TIMEOUT_MS - client.uptime, nextPingAt - client.uptime);
}

/** Reports whether the owner is degraded or may count as silent at the next step, which then needs a `mediaReceived`. */
export function needsMediaAge(client: Client, now: number): boolean {
  return (
    client.primary?.isDegraded === true || !hasReceivedWithin(client, client.ownerLink, SILENCE_TIMEOUT_MS - (now - client.now))
  );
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
    case "setPreferences":
      client.preferences = input.preferences;
      return;
    case "sendLossy":
      return sendLossy(client, input.message);
    case "readHistory":
      return void client.messenger.queries.push(input.query);
    case "networkChanged":
      return handleNetworkChanged(client);
    case "negotiated":
      return handleNegotiated(client, input.transportId, input.output, input.hasQueuedMessage);
    case "pathChanged":
      return handlePathChanged(client, input.transportId, input.state);
    case "restartNeeded":
      return handleRestartNeeded(client, input.transportId);
    case "mediaReceived":
      client.mediaDeadline = client.uptime + MEDIA_SILENCE_TIMEOUT_MS - input.ageMs;
      return;
    case "abort":
      return endSession(client, input.error);
  }
}

/** A connection that is neither an attempt nor a link is one that the client has closed. */
function handleReceived(client: Client, generation: number, message: ServerMessage): void {
  const [attempt, link] = [findAttempt(client, generation), findLinkByGeneration(client, generation)];
  if (!isWrongClusterRefusal(message)) {
    client.refusedSince.clear();
    recordAnswer(client, attempt, message);
  }
  if (attempt) handleAttemptMessage(client, attempt, message);
  else if (link) handleLinkMessage(client, link, message);
}

function handleClosed(client: Client, generation: number): void {
  const [attempt, link] = [findAttempt(client, generation), findLinkByGeneration(client, generation)];
  if (attempt) failAttempt(client, attempt);
  else if (link) closeConnection(client, link);
}
