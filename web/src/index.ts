export type { VideoCodec } from "./codecs.js";
export { RsfuError } from "./error.js";
export { LocalTrack, type LocalTrackOptions } from "./local-track.js";
export type { HistoryOptions, LossyMessage, Message, SendOptions } from "./messages.js";
export type { JoinOptions } from "./options.js";
export type { Grants, Presence, RoomEvent, TrackKind } from "./protocol.js";
export type { RemoteParticipant, RemoteTrack } from "./remote-track.js";
export { type Attachment, Session, type SessionEvents } from "./session.js";
export type { ConnectionState } from "./state/io.js";
