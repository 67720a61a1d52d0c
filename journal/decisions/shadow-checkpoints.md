# Shadow checkpoints

## Problem

A standby can continue a client's transport without a keyframe only if it rewrites each stream exactly as the owner did. The fixture that showed the takeover had one constant offset.
A node has mutes, pauses, layer switches and dropped frames, so it was unknown how often a standby knows enough, and what telling it costs. Shadow mode answers that in real nodes, without putting a call at risk.

## Design

The [moving transport](stream-state.md) has replaced this mode, which commit 6e0c39f4 still has. `internal/rtc/mirror` has both ends, and runs the real [index grants](index-grants.md) beside the forwarding.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is compared? | The standby decrypts a client's real datagram with the mirrored keys and numbering, and rewrites it with a restored `Sender`. That is the code of a takeover | Comparing offsets, which would test only the copy |
| With which state? | That of the earlier messages, which is what a crash at that moment leaves | The newest, which hides every race |
| What happens when a pinned mapping must change? | The packet is sent anyway, counted as a deferral and as unknown, and an urgent message ends the pin | Really waiting, which would change the media |
| How do messages stay in order? | A room repeats one message until it has a reply. A standby without the earlier ones refuses, and the owner starts again | The feed: it is on the path of moderations and takeovers |
| How is support advertised? | A flag in the feed's reply, which the driver reads | A new effect of the agent and a field in the node record, for a switch that is off |
| Where does the standby apply a message? | On the request's goroutine | On the room's media worker, which it would wake ten times a second |

A downlink is unpinned while it is muted, paused, waiting for a keyframe or about to switch layers. Most changes of a mapping therefore find no pin.

## How often the standby knows enough

No prediction was wrong in any run. That includes 18 million with every packet sampled, on a host so starved that video was paused and resumed throughout.

| Load | Audio matched | Video matched | Deferrals |
| --- | --- | --- | --- |
| `field-crash`, shortened to 8 s, joins included; the least disturbed run | 98.8% of 11,600 | 97.7% of 15,979 | 0 |
| Chromium, `pair-weak` (1 Mbit/s) | 99.6% of 544 | 99.1% of 752 | 3 |
| `class-tiles` | 99.3% of 1,133 | 99.4% of 694 | 0 |
| `class-tiles-screen` | 99.8% of 1,152 | 98.2% of 928 | 2 |
| `class-throttle`, with 6 classmates | 99.6% of 499 | 89.4% of 1,789 | 3 |
| `class-weak` (1 Mbit/s), with 6 classmates | 99.3% of 284 | **63.1%** of 469 | 1 |

The browser rows are one run each of `web/benchmark/lessons.js` with simulcast, on three cores of a shared machine, with one packet in 8 sampled. All other packets were unknown, so that stream would need a keyframe.
The causes were not counted. A stream is unknown for 100 to 300 ms after its start or a new standby, and for as long as its frame rate is reduced, which fits the limited links.
The browsers' deferrals lasted 2 ms on average. On the starved host they lasted 160 to 500 ms, so a real sender needs a timeout after which it skips the pin.

## Cost

The budget of the whole moving transport is 15% more CPU time, and **the checkpoints alone use about that.** No quiet machine was available, so these figures are rough.

| Measurement | Result |
| --- | --- |
| A profile of all nodes on the field load, without a fault, on a busy machine | 13% of the samples: 7.1% for the grant of each sent packet, 2.7% for building messages, and up to 3.2% for all HTTP and JSON |
| Nodes' CPU-seconds in 8 s of `field-crash`, in the two least disturbed rounds | 40.2 and 46.8 without, 47.0 and 50.3 with |
| The same for 80 participants in 10 s, in three alternating runs on three shared cores | 5.0 to 5.9 without, 6.1 to 6.3 with |
| Peer traffic of the field load's 1,160 participants, samples included | 430 to 700 kB/s, against 30 to 50 |

The last three include a scrape of each node's metrics every second or two.
The per-packet part is probably cache misses: a map lookup, and then three objects. The next step is to keep the allowed range and the offsets in `downlink` itself, so that a packet needs two comparisons. A moving transport also saves the second link and the copies of audio, which cost 5%.

**At 45,000 clients on 60 nodes,** by calculation: a node sends 0.3 to 0.5 MB/s, which is under 1% of its media, in at most 20 calls a second to each of its 8 partners. That is 9,600 calls a second in the cluster, and 200 a second per partner while downlinks wait.
A new standby gets about 90 bytes of keys and grant per transport, 400 per uplink and 25 per downlink: 2 MB for 750 clients in classes of 40 with every camera on, in calls of 256 kB. A failed call is repeated after 500 ms.
None of that shares a connection with votes, probes or feeds, and a silent standby holds one message and 64 kB of samples per room. It does share the link, and nothing sheds it when that is full.

## Copying the uplink, or a keyframe

A browser forgets the video that feedback has acknowledged. If a subscriber has lost such a packet just before a crash, the standby needs a copy or a keyframe. A Go publisher keeps its packets, and needs neither.

| Option | Cost |
| --- | --- |
| Copy every packet | `--shadow-sample-interval=1` does that. On the field load it sent 31 MB/s between nodes, and the nodes took 66.6 CPU-seconds against 46.8 and 50.3 in the same round. With 80 participants it was 7.0 to 8.9 against 5.0 to 5.9. That is an upper bound: it uses JSON, and the standby decrypts and checks every packet |
| A keyframe | Nothing until a crash. By calculation, 20% of the field load's cameras then have a subscriber with an open repair: 2% on broadband, 28% on links with 1% loss, and 63% with 2%. That counts the packets of one RTT, 10 ms and half a frame interval |

The copy does not fit the budget, and the keyframe misses the target of 5% only on lossy links. **Start with the keyframe.** Copying only the videos that have a lossy subscriber, as plain datagrams, was not tried.
