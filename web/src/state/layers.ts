/** Sends the subscriber's preferences to every replica, and reports which layers the active one needs. */

import { getMediaKind, MAX_LAYERS } from "../protocol.js";
import { sendOnLink } from "./link.js";
import type { Client, Link, OpenLink } from "./model.js";
import { listIntendedTracks } from "./transport.js";

/** Merges the changes of the preferences on one connection. */
const PREFERENCES_INTERVAL_MS = 100;

/** Sends the preferences ahead of any answer that follows a welcome, so that no video starts too large. */
export function restartPreferences(client: Client, link: OpenLink): void {
  link.connection.sentPreferences = undefined;
  sendPreferencesIfDue(client, link);
}

export function hasUnsentPreferences(client: Client, { connection }: Link): boolean {
  return connection !== undefined && connection.sentPreferences?.preferences !== client.preferences;
}

export function sendPreferencesIfDue(client: Client, link: OpenLink): void {
  const { preferences, uptime } = client;
  if (!preferences || !hasUnsentPreferences(client, link) || uptime < (link.connection.sentPreferences?.nextSendAt ?? 0)) return;
  link.connection.sentPreferences = { preferences, nextSendAt: uptime + PREFERENCES_INTERVAL_MS };
  sendOnLink(client, link, { preferences });
}

/** A track keeps its demand, which is initially all layers, until the replica of the link to send on names it. */
export function reportLayerDemand(client: Client): void {
  const previousDemands = client.layerDemand;
  const { counts, omitted } = client.activeLink?.layers ?? {};
  client.layerDemand = new Map();
  for (const { id: trackId, kind } of listIntendedTracks(client)) {
    if (getMediaKind(kind) !== "video") continue;
    const previous = previousDemands.get(trackId) ?? { layerCount: MAX_LAYERS, omitted: 0 };
    const count = counts?.[trackId];
    const demand = count === undefined ? previous : { layerCount: Math.min(count, MAX_LAYERS), omitted: omitted?.[trackId] ?? 0 };
    client.layerDemand.set(trackId, demand);
    if (demand.layerCount === previous.layerCount && demand.omitted === previous.omitted) continue;
    client.effects.push({ session: { type: "layerDemandChanged", trackId, ...demand } });
  }
}
