/** Reports what a moderator has done to the session's own tracks. */

import type { RoomEvent, TrackInfo } from "../protocol.js";
import type { Client } from "./model.js";

/** `joinedTracks` are the session's tracks in the welcome of its join. */
export function reportModeratedJoin(client: Client, joinedTracks: readonly TrackInfo[]): void {
  for (const requested of client.config.join.tracks ?? []) {
    const joined = joinedTracks.find(({ id }) => id === requested.id);
    if (!joined) reportRevokedTrack(client, requested);
    else if (joined.muted && !requested.muted) reportModeratorMute(client, joined.id, true);
  }
}

/** `event` is about the session itself, which had `previousTracks` before it. */
export function reportModeration(client: Client, previousTracks: readonly TrackInfo[], event: RoomEvent): void {
  for (const track of previousTracks) {
    if (event.type === "moderator_muted" && event.kinds.includes(track.kind)) reportModeratorMute(client, track.id, true);
    if (event.type === "grants_changed" && !event.grants.publish?.includes(track.kind)) reportRevokedTrack(client, track);
    // The reply that rejected the track may have been lost with its connection.
    if (event.type === "unpublished" && event.reason && event.track_id === track.id) reportRevokedTrack(client, track);
  }
  if (event.type === "unmuted") reportModeratorMute(client, event.track_id, false);
  if (event.type === "published" && event.track.muted) {
    const request = client.requests.listSendable().find(({ id }) => id === event.request_id);
    if (request?.action === "publish" && !request.track.muted) reportModeratorMute(client, event.track.id, true);
  }
}

function reportModeratorMute(client: Client, trackId: string, muted: boolean): void {
  client.effects.push({ session: { type: "moderatorMuteChanged", trackId, muted } });
}

function reportRevokedTrack(client: Client, track: TrackInfo): void {
  client.effects.push({ session: { type: "trackRevoked", trackId: track.id } });
}
