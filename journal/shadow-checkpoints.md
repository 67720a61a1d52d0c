# Shadow checkpoints

## Problem

A standby can continue a client's transport without a keyframe only if it rewrites each stream exactly as the owner did. The fixture that showed the takeover had one constant offset.
A node has mutes, pauses, layer switches and dropped frames, so it was unknown how often a standby knows enough, and what telling it costs. Shadow mode answers that in real nodes, without putting a call at risk.

## Design

[docs/media.md](../docs/media.md#shadow-checkpoints) lists what is sent. `internal/rtc/mirror` has both ends, and runs the real [index grants](index-grants.md) beside the forwarding.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is compared? | The standby decrypts a client's real datagram with the mirrored keys and numbering, and rewrites it with a restored `Sender`. That is the code of a takeover | Comparing offsets, which would test only the copy |
| With which state? | That of the earlier messages, which is what a crash at that moment leaves | The newest, which hides every race |
| What happens when a pinned mapping must change? | The packet is sent anyway, counted as a deferral and as unknown, and an urgent message ends the pin | Really waiting, which would change the media |
| How do messages stay in order? | A room repeats one message until it has a reply. A standby without the earlier ones refuses, and the owner starts again | The feed: it is on the path of moderations and takeovers |
| How is support advertised? | A flag in the feed's reply, which the driver reads | A new effect of the agent and a field in the node record, for a switch that is off |
| Where does the standby apply a message? | On the request's goroutine | On the room's media worker, which it would wake ten times a second |

A downlink is unpinned while it is muted, paused, waiting for a keyframe or about to switch layers. Most changes of a mapping therefore find no pin.
