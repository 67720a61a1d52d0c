# What a stream's state is

A replica that continues another one's transport must hold this state, or replace it safely. The list describes the code after RTX, the codec package and the forwarding of display extensions. The later sections say how the media engine copies and continues it. [The moving transport](moving-transport.md) has the design around the engine.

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

| Question | Chosen | Rejected, or tried first |
| --- | --- | --- |
| Which mapping does a packet have? | The difference between the packet and its source, computed for each one | The `Sender`'s current offsets, which are wrong for a packet of an earlier run |
| May a packet of an earlier mapping be retransmitted? | Yes, unless a pin covers its number | No. Every change of the frame rate would have ended the repairs before it |
| A pinned mapping must change | The packets wait up to 60 ms for the standby, or 150 ms for video, and then skip the pin. Mutes, pauses and layer switches end the pin beforehand. A lower frame rate is postponed for up to 1 s instead | Holding those packets too. With a slow standby, an overloaded node would have caused a keyframe by each reduction |
| Which uplinks are resent? | Those with a pinned downlink. The others accept nothing below their first original packet | All. A phone would resend layers that nobody receives |
| Where does an unpinned or new downlink start? | After the resent packets. That costs a video a round trip if its layer has pinned subscribers | At any keyframe or audio packet. The old owner may have forwarded a resent keyframe under other numbers, and resent audio may precede the subscription |
| Its timestamps and picture ids | The downlink's last position, the source's last frame numbers, and a margin of 200 picture ids and 60 TL0 indexes | A position in every message: up to 58,000 records per node |
| Mutes | Nothing is resent unless the checkpoint includes the room's last change of a mute, track, grant or subscription, and the standby's permit is older than the checkpoint. Such a change is mirrored at once | With the next routine message. By calculation, 8% of the field load's classes of 40 would then restart all streams |
| Confirming an advance | Transport-wide feedback on an own packet ends the advance packets. A later receiver report ends the reservations. Both kinds of client do the same | The Go SDK's report had the SRTP index, which a browser's lacks |
| An advance that is never confirmed | A new SSRC after 5 s of sending without that feedback, or 20 s without the report | |
| A woken owner's RTCP | The standby sends an empty report from the old sender with the highest SRTCP index. The client's replay window then rejects that sender | Nothing. Its keyframe requests and its feedback would still count |
| Transport-wide numbers; the feedback clock | 6,000 above the last mirrored one; 500 ms back | |
| A standby that is replaced alive | It releases its grants. Its node remembers that for 30 s, so its replica may have closed | A claim, with a vote and six advance packets per stream |
| A deactivated owner | It only asks whether the standby has released its grants | Forcing the release. That could overtake the standby's own activation |
| A closed downlink | Its SSRC leaves the grant after 30 s, and is refused from then on | At once, which would cost a quick new subscription an offer |
| Tokens | One per standby and room | One per transport, which cost each new transport a round trip |

A standby also gets each transport's label bindings, the order, heights and bitrates of its layers, its publishers' clocks, its link's limit and paused videos, and the replay windows of its SRTCP and RTX senders.
Without the bitrates, the first allocation after a takeover resumed every paused video, and asked its camera for a keyframe.

An outage of up to 1,024 packets per stream is repaired, for up to 2.25 s. [A packet from before the checkpoint](uplink-copies.md) is fetched from the publisher, or replaced by a keyframe.

## Audits

| Audit | What it runs | Result |
| --- | --- | --- |
| `TestRandomMovesPassTheAudit` in `internal/forward` | Real engines on a virtual clock, with clients on pion/srtp that behave like browsers: three labeled layers with RTX, and audio. The schedules mix mutes, layer switches, limits, loss, a silent mirror, a blocked page, a store outage, paused owners and second winners | See below |
| `TestPausedAndPartitionedNodesReuseNoNonceOnTheWire` in `tests/clients` | Three real nodes. The owner is paused and woken three times and the standby once, and all are cut off from each other. The test reads the keys from the peer channel on loopback, and finds each datagram's rollover counter by trial | No reuse in 12 runs, each with over 200 sequence numbers that two nodes had sent. Without the higher rollover counter it fails. No key was in a log or in the store |

The first audit checks every nonce, one content per sequence number, one sequence number per frame, no muted audio, and that each picture decodes. It found no reused nonce and no second content, but these:

| Finding | Fix |
| --- | --- |
| A downlink that started while its publisher's layers were being reordered was never pinned, so it needed a keyframe | A switching downlink stays on the slow path |
| After a skip, a downlink started at a resent keyframe, so a frame arrived twice | It waits for the end of the outage |
| A skip during the outage went back by up to 16 picture ids and 30 ms, because the resent packets were older than the old owner's last | The segment follows both positions |
| Every skip moved the timestamps forward by the time of its wait | The position is rewound first |

The final code passed 6,000 runs of 2,000 schedules, which do not check the timestamps at a restart. With that check, 2 of 2,000 had a timestamp that went back at a keyframe, by 60 and 230 ms. The old owner had probably changed the stream's offset after its last message.
It can also go back if a stream's first packet followed the last checkpoint, and the standby starts it on another layer.
One further run of those 2,000 ended with an error whose text we did not keep, and which never recurred. A datagram from another process would cause one, so the clients now ignore those. 1,500 later schedules had no error.

## Cost

[Shadow mode](shadow-checkpoints.md#cost) had spent 13% of the nodes' CPU time on checkpoints alone. The shares below are of the owner's profile on the field load, in three runs on a quiet machine at commit 65ce6e9b. The earlier ones are of all nodes, on a busy machine.

| Part | Before | After | Change |
| --- | --- | --- | --- |
| The grant of each sent packet | 7.1% | 0.7 to 0.9% | The downlink points at the grant's stream, whose first cache line decides a steady packet. It was a map lookup and three objects |
| Building messages | 2.7% | 0.7 to 1.4% | A transport's downlinks are visited only after one has left the fast path, as every 2,048 packets |
| Calls per pair of nodes | 20 a second | 10, and one per event | All rooms build their messages at the same multiple of 100 ms, and one call leaves 25 ms later. So the checkpoints are no older than before |
| The body of a call | JSON | Binary | JSON was over half of a standby's time for a call. This came after the runs |

The whole feature then took 10.1% more CPU time than two links alone: 70.9 to 71.9 CPU-seconds against 63.1 to 66.1. Two thirds of that was on the standbys, which also answer each client's checks.
The machine sent 300 to 400 more TCP segments a second, beside 373,000 media packets, in the two runs whose window held no audit. [docs/performance.md](../../docs/performance.md#the-moving-transport) has the current figures.

## On a node without spare capacity

In one run on 12 machines with packet-limited links, a lost zone restored at a p99 of 26 s, against 2.7 s on two links. The hosts were noisier in that run, and the node that we examined had half the spare CPU time before the fault.
Its output doubled within 600 ms, and its subscribers then reported 54% loss. The cluster made 570 reclaims. Under such loss a reclaim stalls a healthy stream for several flights, because all six advance packets must arrive in turn.

| While the node | It |
| --- | --- |
| Is overloaded | Sends neither the outage nor the advance packets twice |
| Sheds media, or loses packets on its own link | Resends no video. Each camera sends a keyframe, as on two links |
| Does any of these, reduces its cameras or rations its repairs | Postpones a reclaim until a stream has fewer than 6,000 numbers left. The room uses its second links meanwhile |

On one shared machine, we paused one of three nodes with 36 participants each, while `limit_node_link` held the other two to 58 Mbit/s, which is less than they then needed. The rules were not measured one by one.

| Three seeds each | Restore, p99 | Keyframes per video | Longest audio gap, p50 |
| --- | --- | --- | --- |
| Two links | 3.6, 14.0 and 4.7 s | 1.6 to 4.2 | 78 to 117 ms |
| Moving, without these rules | 18.1 s each time | 2.8 to 3.4 | 127 to 137 ms |
| Moving, with them | 4.2, 4.3 and 5.6 s | 0.6 to 1.1 | 134 to 141 ms |

At first, rationed repairs and reduced cameras also ended the duplicates, which [doubled the restore's p99](outage-resend.md#the-regression).

## What remains

- A stream joins the next grant only after a receiver report, which a browser sends for audio every 5 s. A second fault before that uses the second links. Checkpoints could carry the reservations instead.
- A stream that has sent nothing since a takeover or a reclaim, such as a muted microphone, needs a new SSRC at the next takeover. That is one offer per client.
- A change of one participant's mute just before a crash restarts all streams of the room. The rule could be per track.
- The mirrored SRTCP windows are up to 1 s old, so a report of that second can be replayed once.
- Downlinks must not get RTX, unless its SSRC advances and is confirmed together with the stream that it repairs.
