# What a stream's state is

A replica that continues another one's transport must hold this state, or replace it safely. The list describes the code after RTX, the codec package and the forwarding of display extensions. No checkpoint exists yet.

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
