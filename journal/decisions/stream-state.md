# What a stream's state is

A replica that continues another one's transport must hold this state, or replace it safely. The list describes the code after RTX, the codec package and the forwarding of display extensions. [Shadow checkpoints](shadow-checkpoints.md) copy part of it, and the last section lists the rest.

## From the negotiation
`table.Stream` is immutable, and a change of any field reopens the stream. It has the codec, the layer, the SSRC and payload type, the RTX SSRC and payload type, and the ids of seven header extensions.
The `Negotiator` derives it, and has further state that later descriptions depend on: each section's codec, RTX payload type and stereo flag, and the extension ids that the peer has proposed (`extensionIDs`).

## An uplink
| State | Where | Without it |
| --- | --- | --- |
| The replay window, with the rollover counter | `transport.Inbound.window`; `Session.closedInbound` after a close | One index could get two payloads, which **reuses a nonce** on every downlink. RTX passes this window too |
| The RTX SSRC's own window and rollover counter | `Session.unopenedInbound` | RTX fails authentication after its first rollover, because only open streams search for the counter. A still screen's probes had 40 to 200 packets a second. A fresh window is otherwise safe |
| The SSRC of each label, and the SSRCs that were used | `labelBindings.ssrcByLabel`, `usedSSRCs` | The layer is lost: a browser stops naming it after a receiver report |
| The RTX SSRC of each label | `labelBindings.rtxSSRCByLabel` | Nothing in libwebrtc, which by its source names the layer until a report for the RTX SSRC arrives. The node sends none |
| The newest index, the missing ones, and the last keyframe's index | `rtpstream.Receiver` | RTX is refused until an original packet has arrived, and from 128 ahead of the newest. **A takeover that relies on retransmissions must restore `nextIndex`, and raise `maxRTXLead`** |
| Whether a NACK is safe | The stream's fields, `Session.RepeatsDatagrams` and the cipher | No NACK is sent. The flag returns with the client's next check |
| The first index that may be forwarded | `track.firstIndex` | Packets from before an unmute are forwarded |
| The order of the layers, and their heights | `simulcast.tracks`, `order`, `monitor` | They come only from keyframes. Until then the SDP's order applies |
| The publisher's clock | `Receiver.ClockReference` | No sender report until the publisher's next |
| Recent packets, with `codec.Info`, `Display` and `PacketID` | `rtpstream.Cache` | No repair. A copy needs the header extensions as well as the payload |

Bitrates, the subscribers' audio loss and the rate limits can be measured again.

## A downlink
An output datagram is a function of the source packet, the stream, and these values. Two replicas that differ in any of them must not use the same index.

| State | Where | Changes |
| --- | --- | --- |
| The next index, the last timestamp and the last frame numbers | `Sender.position`; `SenderRegistry` after a close | With every packet |
| The segment: its source layer and first index, and the offsets of the index, the timestamp and the frame numbers | `Sender`, `downlink.track` | At a start, an unmute, a resume, a switch of layers, a large gap or a stopped clock |
| The filter: up to 40 runs, the current and the target temporal layer, and the frame that is being dropped | `Sender.filter` | At every dropped frame or padding, and **depending on the order of arrival** |
| Each recent packet's transport-wide number | `Sender.TransportNumbers`, and the next one in `Session.Estimator` | With every packet. The number is authenticated, so only the replica that sent an index can repeat it |
| Whether packet ids are written | `Session.UsesPacketIDs` | Never, once there are keys |

The offsets are constant within a segment for audio, for video of one layer whose publisher has RTX or sends no padding, and for simulcast at the full frame rate under the same condition.
A downlink has no RTX, so it has one SSRC and one index. The Go SDK's and a browser's audio uplinks have no transport-wide numbers, so the uplink's feedback covers only video.

## A takeover in the media engine
The branch `moving-transport` has the media half of a takeover, behind `forward.Config.MovesTransports`, which no node sets. It is not on main because no replica can use it yet.

| Part | Where |
| --- | --- |
| Every packet is encrypted under its [index grant](index-grants.md). A new mapping waits up to 40 ms for the end of its pin, and then skips the pinned numbers | `forward/grant.go` |
| An activated room adopts the mirrored keys, continues pinned downlinks from its cache, and asks each publisher for the 128 packets after the checkpoint | `forward/takeover.go` |
| A continued uplink restores `Receiver.nextIndex` and the RTX window, and accepts RTX up to 4,096 ahead until its first original | `transport/continuation.go`, `rtx.go` |
| Advance packets, and a receiver that separates numbers from indexes and drops duplicates by number | `transport/advance.go` |
| `Conn.MoveTo`, which changes the node's address without a keyframe | `mediaclient` |

Its tests use engines and Go clients on real sockets, with one camera and one microphone, and audit the nonces on the wire with pion/srtp. Three planned moves in a row, an owner that is paused and later sends its backlog,
and a dead standby each delivered every packet once, under its original sequence number, and without a keyframe request, in 10 of 10 runs. Without the higher rollover counter, the audit finds the reused nonces.

The first attempt lost all of an outage's video. Those packets arrive after newer ones, and `NumberHistory` took them for too old to get a transport-wide number.

## What the moving transport still needs
**Before any node encrypts under a grant:**
1. **One winner per epoch, also after a restore of the store.** A store that is restored or force-started lets an epoch be won twice, before any node has noticed and replaced its generation. Two replicas then have the remainder, and reuse nonces.
   An untested rule: a claim counts only if a member process that served it has run since before the grant's epoch began. Any other claim leaves the ranges finite.
2. **One `Holder` per key.** Shadow mode makes a new one for every standby and epoch. The branch keeps it, through `Sender.Redirect`.
3. **A new SSRC for an advance that no report confirms** within a few seconds of sending. A winner that jumps over its standby's numbers and then loses 2,048 packets is beyond the reach of its last advance packet.
4. **No RTX on downlinks,** unless its SSRC advances and is confirmed together with the stream that it repairs.

**For the Go SDK's planned moves:**
1. **The negotiation.** The standby's table must have the owner's transport ids, ICE credentials and streams. Send it the whole `Negotiator` before each description, and compare the ids and a hash of the last exchange at the resume. A mismatch makes a new transport.
2. **SSRCs from the grant.** `ssrcRegistry.allocateLocal` must draw from the replica's block, which the grant's serial selects. The engine sends nothing on any other new SSRC. It must tell the replica when a stream has no usable number or is in no grant, so that the replica offers a new SSRC.
3. **Signaling.** A capability in the `hello`; no second transport for such a client; and a message at which `clientstate` gives the owner link's transport to the next link and calls `MoveTo`. A standby without a grant must answer with a cold resume.
4. **Claims.** The agent must call `Room.ReceiveClaim` with the previous epoch of each claim that it wins. It must claim the room again after it loses a standby, and `mirror` must carry `indexgrant.Release` for one that it replaces alive.
5. **Rooms with both kinds of client.** `MovesTransports` must become a property of a transport, and `continueTransports` must merge the inherited transports with those that the standby already has. A pin names the publisher's transport, so a publisher on two links unpins its subscribers.
6. **Mutes.** A checkpoint needs its log index. Today only an uplink that was muted at the checkpoint is not resent, so a mute and an unmute after it would let muted packets through. The same holds for subscriptions, bans and the permit.
7. **Unpinned streams.** Their checkpoint needs the last timestamp and frame numbers, which now restart at the source's. Simulcast needs its label bindings, layer order and the downlink's track restored; its downlinks now always skip ahead.
8. **Closed streams.** A grant keeps every SSRC until its transport ends. Close one when the negotiator retires it.
9. **A claim after an activation** makes a still screen send a keyframe, through `expectKeyframes`.
10. **The clock reference and the link's limit** are not mirrored.

**For crashes, also:**
1. A path to the standby that is checked beforehand, so that the takeover needs no round trip. `MoveTo` dials only when it is called.
2. An uplink gap above 128 packets is abandoned, and a downlink replays only 64 from the cache. At 300 packets a second that is an outage of 430 ms.
3. The standby's SRTCP replay windows start empty, so a replayed report can move its path.
4. A pinned stream whose standby dies while the store is down needs a new SSRC within about 14,000 packets: see `Stream.CountRemainingNumbers`.

**For browsers, also:**
1. Nomination by the node, the paced ICE restart, and a passive standby that relays.
2. A confirmation of the advance. The Go client reports the SRTP index of its highest packet; a browser's needs transport-wide feedback and then a receiver report.
3. Transport-wide numbers that continue above the owner's, and a feedback clock that is set back. The Go client instead restarts both at `MoveTo`.
4. A run of the three advance packets of the final layout in Chromium and Firefox. The fixture sent six, 8,192 apart.
