# Continuous tracks and the payload limit in the Go SDK

## One stream per track

Each owner starts a stream with a new SSRC, sequence numbers and timestamps, so a 29 s recording across two moves was 13 hours long.
The subscriber now rewrites the headers. It is the only party that knows the last packet delivered.

`rtpstream.Sender` also joins segments, but it drops the packets of an earlier one. In a planned handover the old owner still delivers and
retransmits after the new one has begun, and no packet may be lost. A retransmission fills its own gap. For a packet beyond the old stream's last one:

| Option | Cost |
| --- | --- |
| Drop it | The handover loses a packet |
| Reserve numbers | Every move looks like loss |
| Keep the old offset | Two packets share a number |
| Delay the new stream | Every move adds latency, and a later packet still has no number |
| **Give it the next free number** | Chosen. It is out of order, which its timestamp shows. It can lie inside the first keyframe, so a depacketizer that ignores timestamps may damage that frame |

The timestamp advances by the time between arrivals, so each move adds the difference of two network delays to a track's timeline.

## Payload limit

1,280 bytes less IPv6 (40), UDP (8), a TURN channel (4) and RTP with its extension and tag (36) leave 1,192. `MaxPayloadBytes` is 1,188, which pion's
packetizer produces with its usual MTU of 1,200. Refusing more would break programs that follow the released limit of 1,464, and the load tool's 1,200.
Splitting a VP8 packet in the SDK would change the packets that subscribers get. So `WriteRTP` refuses only what exceeds 1,464, now in every session state.
