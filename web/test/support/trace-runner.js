// Drives the state machine with the steps of protocol/testdata/traces, whose README defines the format.

import { Negotiator } from "../../dist/src/negotiator.js";
import { createClient, stepClient } from "../../dist/src/state/client.js";
import { FakeEndpoint } from "./fake-endpoint.js";

const TICK_MS = 50;

export class TraceRunner {
  #now = 0;
  #negotiators = new Map();

  constructor(token = "") {
    const join = { token, auto_subscribe: false, tracks: [{ id: "microphone", kind: "audio" }] };
    this.client = createClient({ urls: ["ws://owner"], join, secret: "", keepStandby: true, getRandom: () => 0.001 }, 0);
  }

  /** Returns the effects of `step` in the form of its `expect`. */
  async runStep(step, includesNegotiation) {
    const effects = [];
    for (let tickIndex = 0; tickIndex < (step.for_ms ?? TICK_MS) / TICK_MS; tickIndex++) {
      if (step.for_ms) this.#now += TICK_MS;
      const mediaInputs = step.has_media ? [{ type: "mediaReceived", ageMs: 0 }] : [];
      effects.push(...(await this.#runUntilIdle([...buildInputs(structuredClone(step)), ...mediaInputs])));
    }
    return effects
      .map(({ socket, media, session }) => describeEffect(socket ?? media ?? session))
      .filter((effect) => effect && (includesNegotiation || !effect.message?.negotiation))
      .map(removeZeroValues);
  }

  async #runUntilIdle(inputs) {
    const effects = stepClient(this.client, this.#now, inputs);
    for (const { media } of effects) {
      const output = media && (await this.#runNegotiator(media));
      if (output)
        effects.push(...stepClient(this.client, this.#now, [{ type: "negotiated", transportId: media.transportId, output }]));
    }
    return effects;
  }

  #runNegotiator({ type, transportId, tracks, message }) {
    if (type === "openTransport") this.#negotiators.set(transportId, new Negotiator(new FakeEndpoint()));
    const negotiator = this.#negotiators.get(transportId);
    if (type === "setIntent") return negotiator.setIntent(tracks);
    if (type === "negotiate") return negotiator.receiveMessage(message);
    if (type === "continueTransport") return negotiator.resumeNegotiation();
  }
}

/** Removes the fields that Go's encoder may omit. */
export function removeZeroValues(value) {
  return JSON.parse(JSON.stringify(value, (_, field) => (field && field.length !== 0 ? field : undefined)));
}

function buildInputs(step) {
  if (step.opened) return [{ type: "opened", generation: step.opened }];
  if (step.closed) return [{ type: "closed", generation: step.closed }];
  if (step.received) return [{ type: "received", generation: step.received, message: step.message }];
  if (step.submit) return [{ type: "submit", change: step.submit }];
  if (step.preferences) return [{ type: "setPreferences", preferences: step.preferences }];
  if (step.send_lossy) return [{ type: "sendLossy", message: step.send_lossy }];
  if (step.read_history) return [{ type: "readHistory", query: step.read_history }];
  if (step.path_connected) return [{ type: "pathChanged", transportId: step.path_connected, state: "connected" }];
  if (step.path_disconnected) return [{ type: "pathChanged", transportId: step.path_disconnected, state: "disconnected" }];
  return step.network_changed ? [{ type: "networkChanged" }] : [];
}

function describeEffect(effect) {
  switch (effect.type) {
    case "dial":
      return { dial: effect.generation, url: effect.url };
    case "send":
      return describeSend(effect);
    case "close":
      return { close: effect.generation };
    case "closeTransport":
      return { close_transport: effect.transportId };
    case "selectTransports":
      return { select: { send: effect.selection.sendId, primary: effect.selection.primaryId, copy: effect.selection.copyId } };
    case "layerDemandChanged":
      return { layer_demand: effect.trackId, count: effect.layerCount };
    case "setPacketTime":
      return { packet_time: `${effect.packetTimeMs} ms` };
    case "speakersChanged":
      return { speakers: `[${effect.identities.join(" ")}]` };
    case "applied":
      return { applied: effect.event.sequence };
    case "completed":
      return { completed: effect.outcome };
    case "moderatorMuteChanged":
      return { moderator_mute: effect.trackId, muted: effect.muted };
    case "trackRevoked":
      return { track_removed: effect.trackId };
    case "messagesEnabled":
      return { messages_enabled: true };
    case "lossyReceived":
      return { lossy: effect.message };
    case "historyRead":
      return { history: effect.page };
    case "stateChanged":
      return { state: effect.state };
    case "ended":
      return { ended: effect.error };
  }
}

function describeSend({ generation, message }) {
  const { ping, negotiation } = message;
  if (ping && Object.keys(removeZeroValues({ ...ping, sequence: 0 })).length === 0) return undefined;
  if (negotiation) {
    const { reply, offer } = negotiation;
    message = { negotiation: { reply: reply && { ...reply, sdp: "" }, offer: offer && { id: offer.id } } };
  }
  return { send: generation, message };
}
