/** The signaling messages of docs/protocol.md. Field names are those on the wire. */

export const SIGNAL_PATH = "/signal";
export const SUBPROTOCOL = "rsfu.v1";
export const PING_INTERVAL_MS = 500;
export const DEFAULT_RESUME_WINDOW_MS = 30_000;
/** The time between two pings, and two heartbeats, on a link that is not in use. */
export const PASSIVE_INTERVAL_MS = 2000;
export const NEGOTIATION_TIMEOUT_MS = 3000;
export const MAX_PENDING_REQUESTS = 32;
export const MAX_TRACKS_PER_PARTICIPANT = 8;
export const MAX_SUSPECTS = 16;
export const MAX_LAYERS = 3;
export const MAX_PREFERENCES = 800;
/** Tells that the client keeps links to several replicas. */
export const CAPABILITY_LINKS = "links";

/** In a hello, the client's audio toward a replica that is not active is a copy. In a welcome, the node honors that. */
export const CAPABILITY_AUDIO_COPIES = "audio_copies";

/** Tells that the client takes messages, or that the owner accepts them. */
export const CAPABILITY_MESSAGES = "messages";
/** Asks for `speakers` messages. */
export const CAPABILITY_SPEAKERS = "speakers";

export type TrackKind = "audio" | "video" | "screen" | "screen_audio";

/** Returns the kind of the `MediaStreamTrack` that carries a track of `kind`. */
export function getMediaKind(kind: TrackKind): "audio" | "video" {
  return kind === "video" || kind === "screen" ? "video" : "audio";
}

export type Presence = "connected" | "reconnecting";

export interface TrackInfo {
  id: string;
  kind: TrackKind;
  muted?: boolean;
}

export interface ParticipantInfo {
  identity: string;
  session_id: string;
  name?: string;
  presence: Presence;
  tracks?: TrackInfo[];
  auto_subscribe?: boolean;
  /** The ids of the tracks for which `auto_subscribe` is inverted. */
  exceptions?: string[];
}

export interface Grants {
  publish?: TrackKind[];
  subscribe?: boolean;
  /** The topics on which messages may be sent. `*` stands for all. */
  send?: string[];
}

/** The part of a message that its sender chooses. */
export interface MessageContent {
  topic: string;
  data: string;
  to?: string[];
}

/** A message as its audience receives it. A lossy one adds only `from`, which one of the backend lacks. */
export interface MessageInfo extends MessageContent {
  sequence?: number;
  from?: string;
  name?: string;
  time_unix_ms?: number;
}

/** `after` and `before` are exclusive bounds of the sequence. */
export interface HistoryQuery {
  id?: number;
  topic?: string;
  after?: number;
  before?: number;
}

export interface HistoryPage {
  id: number;
  messages?: MessageInfo[];
  /** The page continues in another signaling message. */
  partial?: boolean;
  /** The `after` of the next page, if there is one. */
  next?: number;
  error?: ErrorInfo;
}

/** One committed change of the room. */
export type RoomEvent = { sequence: number; epoch: number; identity: string; request_id?: number } & (
  | { type: "joined" | "replaced"; participant: ParticipantInfo }
  | { type: "left"; reason: string }
  | { type: "presence"; presence: Presence }
  | { type: "published"; track: TrackInfo }
  | { type: "moderator_muted"; kinds: TrackKind[] }
  | { type: "grants_changed"; grants: Grants; auto_subscribe?: boolean }
  | { type: "message"; message: MessageInfo }
  // This takes the sequence of an event that is not for the receiver.
  | { type: "skipped" }
  | { type: "unpublished"; track_id: string; reason?: string }
  | { type: "muted" | "unmuted" | "subscribed" | "unsubscribed"; track_id: string }
);

export type Change =
  | { action: "publish"; track: TrackInfo }
  | { action: "unpublish" | "mute" | "unmute" | "subscribe" | "unsubscribe"; track_id: string }
  | { action: "send"; message: MessageContent }
  | { action: "leave" };

/** `sequence` is set for an unmute: the last event that the client had applied when its user asked. */
export type Request = Change & { id: number; sequence?: number };

export interface ErrorInfo {
  code: string;
  message?: string;
  retry_after_ms?: number;
}

export interface Outcome {
  request_id: number;
  sequence?: number;
  error?: ErrorInfo;
}

export interface Offer {
  id: number;
  sdp: string;
  /** Maps the mid of each section on which the offerer sends to its track id. */
  tracks?: Record<string, string>;
}

export type OfferReply = { offer_id: number } & (
  { outcome: "answered"; sdp: string } | { outcome: "collided" } | { outcome: "rejected"; track_ids: string[]; reason: string }
);

export interface Negotiation {
  reply?: OfferReply;
  offer?: Offer;
}

export interface Hello {
  join?: Join;
  resume?: { room: string; sequence: number; transport_id?: number; requests: Request[] };
  /** Makes a resume attach to the node's replica, whatever its role. */
  passive?: boolean;
  capabilities: string[];
  store_id?: string;
  secret: string;
  generation: number;
  /** The earlier connections that still wait for a welcome, which this hello must not displace. */
  pending_generations?: number[];
  epoch?: number;
  suspects?: string[];
  /** If this node has failed with the owner, no other waits for its claim. */
  standby_url?: string;
  redirected?: boolean;
}

export interface Join {
  token: string;
  auto_subscribe: boolean;
  tracks: TrackInfo[];
  /** Makes the join fail with whatever would have ended the previous session, whose token had `previous_iat`. */
  rejoin?: { previous_iat: number };
}

export interface Ping {
  sequence: number;
  /** Answers an urgent link: the client is attached to that node, and its transport is connected. */
  ready_url?: string;
  /** Tells the owner that the client sends to another replica. */
  activation?: Activation;
  /** Tells the owner that the client has stopped receiving on their transport. */
  media_silent?: boolean;
  /** Tells another replica that the client has no owner that responds and can commit. */
  needs_owner?: boolean;
  /** Adds that the client receives neither messages nor media. */
  owner_silent?: boolean;
}

/** How a subscriber shows one video. */
export interface VideoPreference {
  /** 0 to 255. A limited link serves the highest first. */
  priority?: number;
  /** Excludes the layers above the smallest one with at least this height. */
  max_height?: number;
  /** Stops the video without ending the subscription. */
  hidden?: boolean;
}

export interface Preferences {
  default?: VideoPreference;
  /** By track id. */
  tracks?: Record<string, VideoPreference>;
}

export type ClientMessage =
  | { preferences: Preferences }
  | { hello: Hello }
  | { request: Request }
  | { negotiation: Negotiation }
  | { ping: Ping }
  | { lossy: MessageContent }
  | { history: HistoryQuery };

export interface NodeInfo {
  name: string;
  incarnation: string;
  url: string;
}

/** Names the standby: the node at which the client keeps a second link. */
export interface LinkInfo {
  /** Empty while the room has no standby. */
  url: string;
  /** The room is about to move there. */
  urgent?: boolean;
}

/** A replica's request that publishers send to it. The owner's has no `number`. */
export interface Activation {
  epoch: number;
  number?: number;
}

/** Orders activations by `epoch`, then by `number`. */
export function compareActivations(first: Activation, second: Activation): number {
  return first.epoch - second.epoch || (first.number ?? 0) - (second.number ?? 0);
}

export interface Heartbeat {
  capabilities?: string[];
  degraded?: boolean;
  search_url?: string;
  fallback_urls?: string[];
  link?: LinkInfo;
  activation?: Activation;
}

export interface Welcome {
  store_id: string;
  room: string;
  identity: string;
  session_id: string;
  grants?: Grants;
  transport_id: number;
  node: NodeInfo;
  fallback_urls?: string[];
  resume_window_ms?: number;
  link?: LinkInfo;
  activation?: Activation;
  ice_servers?: RTCIceServer[];
  sequence: number;
  participants?: ParticipantInfo[];
  capabilities?: string[];
}

export interface Redirect {
  node: NodeInfo;
  epoch?: number;
}

/** Exactly one field besides `epoch` is set. */
export interface ServerMessage {
  epoch?: number;
  welcome?: Welcome;
  events?: RoomEvent[];
  outcome?: Outcome;
  negotiation?: Negotiation;
  heartbeat?: Heartbeat;
  lossy?: MessageInfo[];
  history?: HistoryPage;
  paused?: { track_ids?: string[] };
  /** How many layers of each of the client's tracks the replica needs, from the smallest. */
  layers?: { counts?: Record<string, number> };
  speakers?: { identities?: string[] };
  /** The room has moved. The connection stays open as a link to a replica. */
  new_owner?: Redirect;
  redirect?: Redirect;
  error?: ErrorInfo;
}

/** Reports whether repeating the refused operation is pointless. */
export function isFinalError(error: ErrorInfo): boolean {
  return !["retry", "no_capacity", "transport_failed", "other_store", "other_cluster"].includes(error.code);
}
