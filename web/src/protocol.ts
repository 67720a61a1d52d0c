/** The signaling messages of docs/protocol.md. wire.ts has what Go's package `protocol` declares, and this file what it cannot. */

import type { Activation, ErrorInfo, OfferReplyFields, RequestFields, RoomEventFields, TrackKind } from "./wire.js";

export * from "./wire.js";

/** The form of `Fields` in which the field `Tag` is one of `Values`. It has the fields `Present`, and may have `Optional`. */
type Variant<
  Fields,
  Tag extends keyof Fields,
  Values extends Fields[Tag],
  Present extends keyof Fields = never,
  Optional extends keyof Fields = never,
> = Record<Tag, Values> & Required<Pick<Fields, Present>> & Pick<Fields, Optional>;

/** One committed change of the room. */
export type RoomEvent = Pick<RoomEventFields, "sequence" | "epoch" | "identity" | "request_id"> &
  (
    | Variant<RoomEventFields, "type", "joined" | "replaced", "participant">
    | Variant<RoomEventFields, "type", "left", "reason">
    | Variant<RoomEventFields, "type", "presence", "presence">
    | Variant<RoomEventFields, "type", "published", "track">
    | Variant<RoomEventFields, "type", "moderator_muted", "kinds">
    | Variant<RoomEventFields, "type", "grants_changed", "grants", "auto_subscribe">
    | Variant<RoomEventFields, "type", "message", "message">
    | Variant<RoomEventFields, "type", "attributes", "attributes">
    | Variant<RoomEventFields, "type", "recording", never, "recording">
    | Variant<RoomEventFields, "type", "groups", never, "group_changes">
    // This takes the sequence of an event that is not for the receiver.
    | Variant<RoomEventFields, "type", "skipped">
    | Variant<RoomEventFields, "type", "unpublished", "track_id", "reason">
    | Variant<RoomEventFields, "type", "muted" | "unmuted" | "codec_fallback" | "subscribed" | "unsubscribed", "track_id">
  );

export type Change =
  | Variant<RequestFields, "action", "publish", "track">
  | Variant<RequestFields, "action", "unpublish" | "mute" | "unmute" | "subscribe" | "unsubscribe", "track_id">
  | Variant<RequestFields, "action", "send", "message">
  | Variant<RequestFields, "action", "set_attributes", "attributes">
  | Variant<RequestFields, "action", "enter_group", "group">
  | Variant<RequestFields, "action", "leave">;

/** `sequence` is set for an unmute: the last event that the client had applied when its user asked. */
export type Request = Change & Pick<RequestFields, "id" | "sequence">;

export type OfferReply = Pick<OfferReplyFields, "offer_id"> &
  (
    | Variant<OfferReplyFields, "outcome", "answered", "sdp">
    | Variant<OfferReplyFields, "outcome", "collided">
    | Variant<OfferReplyFields, "outcome", "rejected", "track_ids" | "reason">
  );

/** Returns the kind of the `MediaStreamTrack` that carries a track of `kind`. */
export function getMediaKind(kind: TrackKind): "audio" | "video" {
  return kind === "video" || kind === "screen" ? "video" : "audio";
}

/** Orders activations by `epoch`, then by `number`. */
export function compareActivations(first: Activation, second: Activation): number {
  return first.epoch - second.epoch || (first.number ?? 0) - (second.number ?? 0);
}

/** Reports whether repeating the refused operation is pointless. */
export function isFinalError(error: ErrorInfo): boolean {
  return !["retry", "no_capacity", "transport_failed", "other_store", "other_cluster"].includes(error.code);
}
