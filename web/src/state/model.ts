/** The state of a session. The other files of this directory have the functions that change it. */

import type { LayerDemand } from "../encodings.js";
import type {
  Activation,
  Codec,
  Continuation,
  HistoryQuery,
  Join,
  Layers,
  MessageInfo,
  NodeInfo,
  Paused,
  Preferences,
  Quality,
  Welcome,
} from "../protocol.js";
import type { ConnectionState, Effect, TransportSelection } from "./io.js";
import type { RequestQueue } from "./requests.js";
import type { Roster } from "./roster.js";

export interface ClientConfig {
  /** The seeds: any nodes, or a load balancer. There is at least one. */
  urls: string[];
  join: Join;
  secret: string;
  /** If false, the client has a link to the standby only for the moment of a planned move. */
  keepStandby: boolean;
  /** Is `JoinOptions.hedgedAudio`. */
  hedgesAudio?: boolean;
  /** Lets a standby continue the transport. */
  movesTransport?: boolean;
  /** Is `Hello.codecs`. */
  codecs?: Codec[];
  /** Asks the replicas for the messages that cause `speakersChanged`. */
  reportsSpeakers?: boolean;
  /** Asks for those that cause `setPacketTime`. */
  reportsPacketTime?: boolean;
  /** Does the same for `qualityReceived`. */
  reportsQuality?: boolean;
  /** Returns a number from 0 up to 1, for jitter. */
  getRandom: () => number;
}

export interface Client {
  readonly config: ClientConfig;
  readonly requests: RequestQueue;
  readonly messenger: Messenger;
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
  attempts: Attempt[];
  search?: Search;
  /** The last value of `now` at which the session's resume window is known to have restarted. */
  keptAliveTime: number;
  /** Ends the wait for a replica that is taking the room over. */
  promotionDeadline: number;
  /** The node of that replica. */
  promotedIncarnation?: string | undefined;
  /** The time of the last `networkChanged` at which the owner was responsive. */
  probeStartedAt: number;
  /** The time of the first wrong-cluster refusal with each code, since the last ordinary message. */
  readonly refusedSince: Map<string, number>;
  /** The cluster may have the session, even without a welcome. */
  hasSentJoin?: boolean;
  leave?: Leave;
  /** By node URL. */
  readonly links: Map<string, Link>;
  /** The link of `welcome`. */
  ownerLink?: Link;
  /** The link to send on. */
  activeLink?: Link;
  /** Set while the session is attached to the owner, through `ownerLink`. */
  primary?: Attachment;
  nextStandbyAt: number;
  /** The node that the transport has left in a planned move. As the next standby, it is dialed once without a delay. */
  leftUrl?: string;
  /** `Transport.stableAt` across all transports to an owner. */
  ownerStableAt?: number;
  /** The arrival of the last message in the state `connected`. */
  servedAt: number;
  /** When the media of `activeLink` counts as silent. */
  mediaDeadline: number;
  /** Undefined until the first `setPreferences`. */
  preferences?: Preferences;
  /** This and the following fields are the last ones that were reported. */
  selection: TransportSelection;
  paused?: Paused;
  layerDemand: Map<string, LayerDemand>;
  speakers: string[];
  /** The value of the last `setPacketTime`. */
  packetTimeMs: number;
}

export interface Link {
  readonly node: NodeInfo;
  /** Undefined after it has closed. The transport outlives it, so that a resume needs no handshake. */
  connection?: Connection;
  transport: Transport;
  /** The highest one that the replica has announced. Its epoch is 0 if there is none. */
  activation: Activation;
  paused?: Paused;
  /** The counts of the replica's last `layers` message, by track id. */
  layers?: Layers;
  usedAt: number;
  /** Its node has `CAPABILITY_AUDIO_COPIES`. Any other one would forward a copy as it does an original. */
  takesAudioCopies?: boolean;
  /** The client and its node both have `CAPABILITY_MOVING_TRANSPORT`. */
  movesTransports?: boolean;
}

/** A WebSocket that has been welcomed. */
export interface Connection {
  readonly generation: number;
  receivedAt: number;
  nextPingAt: number;
  /** The JSON of the last ping, without its sequence. */
  reported: string;
  /** The last preferences since the last welcome, and the earliest time for the next ones. */
  sentPreferences?: { preferences: Preferences; nextSendAt: number };
  /** The identities in the last `speakers` message. */
  speakers?: string[];
  /** The duration in the last `packet_time` message. */
  packetTimeMs?: number;
  /** The last `quality` message, until it has been reported. */
  pendingQuality?: Quality;
  /** The connection, which was not the primary one, may use an address that is about to fail. */
  predatesNetworkChange?: boolean;
  /** Closes the connection unless a message arrives before it. */
  replyDeadline?: number;
  /** That of the last heartbeat. */
  continuation?: Continuation;
}

export type OpenLink = Link & { connection: Connection };

export interface Transport {
  readonly id: number;
  /** The joined track ids and codecs of the last `setIntent`. */
  intentKey?: string;
  /** The intent has changed, but waits until the chain of offers has ended. */
  isIntentHeld?: boolean;
  /** The last time at which a step began without an outstanding offer. */
  stableAt: number;
  isReady: boolean;
  /** The last state of the path was `disconnected`. */
  isSilent?: boolean;
  /** When the path became `disconnected` or gathering failed, until ICE has been restarted for that. */
  disconnectedAt?: number;
  hasPendingOffer: boolean;
  /** The browser has yet to apply a message of the replica, which may end the pending offer. That can take seconds. */
  hasQueuedMessage?: boolean;
  /** The replica has answered the tracks with which the transport began. */
  hasUplinks: boolean;
  /** The session version of the node's newest description. */
  version?: number;
  /** The JSON of the last `setStandby` with candidates. */
  standbyKey?: string;
  offeredAt: number;
}

/** Exists while the owner's link has a connection that was welcomed under the highest known epoch. That link is then the primary one. */
export interface Attachment {
  /** This and `searchUrl` are those of the last heartbeat. */
  isDegraded?: boolean;
  searchUrl?: string;
  /** Adds that media has stopped since. */
  isIsolated?: boolean;
  /** Set by a `networkChanged`. */
  predatesProbe?: boolean;
  /** The last request sent since the welcome. */
  lastSentId: number;
  /** When the pending requests are sent again. */
  resendAt?: number;
  /** Set only on a relayed connection. */
  nextDirectDialAt?: number;
}

export type AttachedClient = Client & { primary: Attachment; welcome: Welcome; ownerLink: OpenLink };

export interface Attempt {
  readonly generation: number;
  readonly url: string;
  receivedAt: number;
  hasSentHello: boolean;
  /** Set by any message from the node. */
  hasReplied: boolean;
  isJoin?: boolean;
  /** Counts the attempt toward the limits of a sweep. */
  isSweep?: boolean;
  /** The attempt opens the link to the standby, and is not part of a search. */
  isPassive?: boolean;
  /** The last request in the hello. */
  lastSentId: number;
}

export interface Search {
  /** The nodes or load balancers to which hellos are sent, by URL. */
  readonly targets: Map<string, Target>;
  sweep: Sweep;
  /** The `search_url` for which the search runs beside a working link to the owner. */
  onlyUrl?: string;
  /** A node that answers, and thus keeps the session alive. */
  contact?: { url: string; answeredAt: number };
  /** The incarnations that failed the client, oldest first. */
  suspects: string[];
  hasDialExpired?: boolean;
  hasHelloExpired?: boolean;
}

export interface Target {
  readonly url: string;
  /** An `owner` is the last owner, a node that a redirect has named, or the first seed of a join. A `standby` may be the last relay. */
  role?: "owner" | "standby";
  dialCount: number;
  dialedAt: number;
  nextDialAt: number;
  hasRefusedToken?: boolean;
  /** Set when a redirect names the target. It becomes a suspect if it is silent from `awaitedAt` on. */
  incarnation?: string;
  awaitedAt: number;
  /** Holds until the next dial. */
  hasAnsweredAsOwner?: boolean;
}

/** Paces the dials of the unlikely targets. */
export interface Sweep {
  startedAt: number;
  /** The time of the last dial, or `startedAt`. */
  dialedAt: number;
  /** Follows that dial if no node answers. */
  spacing: number;
  readonly maxSpacing: number;
  /** The minimum until `answeredUntil`. */
  readonly answeredSpacing: number;
  answeredUntil: number;
  /** Skips the wait for the next dial. */
  isDue?: boolean;
  /** Set until the first dial. */
  isRecoveryNodeNext?: boolean;
}

export interface Leave {
  readonly deadline: number;
  /**
   * Set if the leave preceded the first welcome. The client then sends no further join, which could replace a later
   * session of its identity. It resumes instead, which cannot create a session, to remove the one that an earlier
   * join may have created.
   */
  readonly cancelsJoin: boolean;
}

export interface Messenger {
  isEnabled?: boolean;
  /** The queries without a page. The first one is in progress, under the id `lastQueryId`. */
  readonly queries: Omit<HistoryQuery, "id">[];
  lastQueryId: number;
  /** The attachment to which the first query was sent. */
  sentTo?: Client["primary"];
  /** What has arrived of its page. */
  received: MessageInfo[];
  /** The earliest time of the next query. */
  resendAt: number;
}
