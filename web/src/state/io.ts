/** The inputs and effects of the state machine. A connection is identified by its generation. */

import type { LayerDemand } from "../encodings.js";
import type { NegotiationOutput } from "../negotiator.js";
import type {
  Change,
  ClientMessage,
  ErrorInfo,
  HistoryPage,
  HistoryQuery,
  MessageContent,
  MessageInfo,
  Negotiation,
  Outcome,
  ParticipantQuality,
  Preferences,
  RoomEvent,
  Selection,
  ServerMessage,
  TrackInfo,
  Welcome,
} from "../protocol.js";
import type { StandbyReport } from "../standby-pair.js";
import type { Roster } from "./roster.js";

/** `connected` means that signaling works, and media too if there is any to carry. */
export type ConnectionState = "connecting" | "connected" | "reconnecting" | "ended";

/** A `disconnected` transport may recover; a `failed` one does not. */
export type PathState = "connected" | "disconnected" | "failed";

/** The roles of the transports, which may not be connected yet. */
export interface TransportSelection {
  /** The transport to send on. A track stays on its previous one until this one can carry it. */
  sendId?: number;
  /** The transport to the owner. Any other one may lag behind the roster. */
  primaryId?: number;
  /** The transport to the standby, if it carries the audio too. */
  copyId?: number;
}

export type Input =
  | { type: "opened"; generation: number }
  | { type: "received"; generation: number; message: ServerMessage }
  | { type: "closed"; generation: number }
  // Requests get the ids 1, 2, 3 and so on, in the order of these inputs.
  | { type: "submit"; change: Change }
  // `preferences` must not be modified afterward.
  | { type: "setPreferences"; preferences: Preferences }
  // These two, and a change with the action `send`, may only follow the effect `messagesEnabled`.
  | { type: "sendLossy"; message: MessageContent }
  | { type: "readHistory"; query: Omit<HistoryQuery, "id"> }
  | { type: "networkChanged" }
  // `hasQueuedMessage` tells that a `negotiate` effect has no output yet.
  | { type: "negotiated"; transportId: number; output: NegotiationOutput; hasQueuedMessage?: boolean }
  | { type: "pathChanged"; transportId: number; state: PathState }
  // The transport has neither a path nor a local candidate, or lacks a pair to the standby. This repeats while that lasts.
  | { type: "restartNeeded"; transportId: number }
  // The age of the last packet on the transport `sendId`. It is needed while `needsMediaAge` is true.
  | { type: "mediaReceived"; ageMs: number }
  | { type: "abort"; error: ErrorInfo };

/** A `dial` needs an `opened` or a `closed` input, and is followed by exactly one `close`. */
export type SocketEffect =
  | { type: "dial"; generation: number; url: string }
  | { type: "send"; generation: number; message: ClientMessage }
  | { type: "close"; generation: number };

/** A transport responds with `negotiated` and `pathChanged` inputs. After `continueTransport` it reports its verified path. */
export type MediaEffect =
  | { type: "openTransport"; transportId: number; iceServers: RTCIceServer[] }
  | { type: "setIntent"; transportId: number; tracks: TrackInfo[] }
  | { type: "negotiate"; transportId: number; message: Negotiation }
  | { type: "restartIce"; transportId: number; isControlled?: boolean }
  // The node of a controlled transport offers the ICE restart.
  | { type: "continueTransport"; transportId: number; iceServers: RTCIceServer[]; isControlled?: boolean }
  | { type: "setStandby"; transportId: number; standby: StandbyReport }
  // The standby has continued the transport. The last reply and the outstanding offer must be sent again.
  | { type: "moveTransport"; transportId: number; isRepeated: boolean }
  | { type: "closeTransport"; transportId: number }
  // The microphone should send packets of this duration, or of the browser's own if it is 0.
  | { type: "setPacketTime"; packetTimeMs: number }
  | { type: "selectTransports"; selection: TransportSelection };

/** `ended` is the last effect. Requests that are not `completed` by then have an unknown outcome. */
export type SessionEffect =
  | { type: "attached"; epoch: number; welcome: Welcome; roster: Roster }
  | { type: "applied"; event: RoomEvent; roster: Roster }
  | { type: "completed"; outcome: Outcome }
  | { type: "messagesEnabled" }
  | { type: "lossyReceived"; message: MessageInfo }
  // Each `readHistory` gets one, in their order.
  | { type: "historyRead"; page: HistoryPage }
  | { type: "paused"; trackIds: string[]; selection?: Selection }
  // Subscribers need only the `layerCount` smallest layers of the track.
  | ({ type: "layerDemandChanged"; trackId: string } & LayerDemand)
  | { type: "qualityReceived"; degraded: ParticipantQuality[] }
  | { type: "speakersChanged"; identities: string[] }
  | { type: "trackRejected"; trackId: string; reason: string }
  | { type: "trackRevoked"; trackId: string }
  | { type: "moderatorMuteChanged"; trackId: string; muted: boolean }
  | { type: "stateChanged"; state: Exclude<ConnectionState, "ended"> }
  | { type: "ended"; error: ErrorInfo };

export type Effect = { socket: SocketEffect } | { media: MediaEffect } | { session: SessionEffect };
