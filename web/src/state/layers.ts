/** Sends the subscriber's preferences to every replica, and reports how many layers the active one needs. */

import { getMediaKind, MAX_LAYERS } from "../protocol.js";
import type { Client } from "./client.js";
import { type Link, type OpenLink, sendOnLink } from "./link.js";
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

/** A track keeps its count, which is initially `MAX_LAYERS`, until the replica of the link to send on names it. */
export function reportLayerDemand(client: Client): void {
  const previousCounts = client.layerDemand;
  client.layerDemand = new Map();
  for (const { id: trackId, kind } of listIntendedTracks(client)) {
    if (getMediaKind(kind) !== "video") continue;
    const previousCount = previousCounts.get(trackId) ?? MAX_LAYERS;
    const layerCount = Math.min(client.activeLink?.layerCounts?.[trackId] ?? previousCount, MAX_LAYERS);
    client.layerDemand.set(trackId, layerCount);
    if (layerCount !== previousCount) client.effects.push({ session: { type: "layerDemandChanged", trackId, layerCount } });
  }
}
