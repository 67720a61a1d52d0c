/** The other participants. Nothing here handles a reconnect: the SDK keeps the same elements playing. */

import type { RemoteParticipant, RemoteTrack, Session } from "../src/index.js";
import { Tile } from "./tile.js";

const tiles = new Map<RemoteParticipant | RemoteTrack, Tile>();

export function showRemoteParticipants(session: Session): void {
  const renderActivity = (): void => {
    for (const participant of session.participants.values())
      tiles.get(participant)?.renderActivity(session, participant.identity);
  };
  session.on("speakersChanged", renderActivity);
  session.on("qualityChanged", renderActivity);
  session.on("participantJoined", (participant) => {
    tiles.set(participant, new Tile("camera"));
    renderParticipant(participant);
  });
  session.on("participantUpdated", renderParticipant);
  session.on("participantLeft", removeTile);
  session.on("trackPublished", (track) => {
    attachTrack(track);
    renderParticipant(track.participant);
  });
  session.on("trackUpdated", (track) => renderParticipant(track.participant));
  session.on("trackUnpublished", (track) => {
    removeTile(track);
    document.getElementById(`audio-${track.id}`)?.remove();
    renderParticipant(track.participant);
  });
}

function attachTrack(track: RemoteTrack): void {
  if (track.kind === "screen") tiles.set(track, new Tile("screen"));
  const tile = tiles.get(track) ?? tiles.get(track.participant);
  const isAudio = track.kind === "audio" || track.kind === "screen_audio";
  if (isAudio) tile?.element.append(Object.assign(track.attach(), { id: `audio-${track.id}` }));
  else track.attach(tile?.video);
  // A weak link carries the screen first, and then the tutor. A large room always plays the tutor's microphone.
  track.priority = track.kind === "screen" ? 2 : Number(track.participant.attributes.role === "tutor");
}

function renderParticipant(participant: RemoteParticipant): void {
  const tracks = [...participant.tracks.values()];
  const showsVideo = tracks.some((track) => track.kind === "video" && isPlaying(track));
  const state = { profile: participant, isHidden: !participant.receivable };
  tiles.get(participant)?.renderState({ ...state, badge: chooseBadge(participant, tracks), showsVideo });
  for (const track of tracks)
    tiles
      .get(track)
      ?.renderState({ ...state, note: "screen", badge: track.paused ? "video paused" : "", showsVideo: isPlaying(track) });
}

function chooseBadge(participant: RemoteParticipant, tracks: RemoteTrack[]): string {
  if (participant.presence === "reconnecting") return "reconnecting";
  if (tracks.some((track) => track.kind === "video" && track.paused)) return "video paused";
  return tracks.some((track) => track.kind === "audio" && !track.muted) ? "" : "muted";
}

function isPlaying(track: RemoteTrack): boolean {
  return track.subscribed && !track.muted && !track.paused;
}

function removeTile(subject: RemoteParticipant | RemoteTrack): void {
  tiles.get(subject)?.remove();
  tiles.delete(subject);
}
