# Simulcast and the choice of layers

## Problem

A stream played at its publisher's rate or not at all. A 720p camera on 1.2 Mbit/s was paused or resumed 13 times in 21 s, and a class of 40 on 5 Mbit/s
showed two students and not the tutor. Unless a figure is given, the options below were compared by reasoning, not built.

## Where a layer lives

| Option | Cost |
| --- | --- |
| A track with an array of uplinks | Every use of `track.source` (cache, NACK, reports, mute, permit, replay) needs a layer, and each packet visits the subscribers of all layers |
| **A track for each layer, between which a downlink moves** | None of those changes. A packet visits only its layer's subscribers; only a keyframe's first packet visits the others |

A single-layer track pays one nil check for each packet and one for each subscriber.

## Identifying layers

Chromium declares no SSRCs for simulcast, so the node binds an SSRC from the MID and RID extensions of an authenticated packet. Chromium stops sending them after the
first receiver report, so a binding outlives its uplink, and an SSRC is bound at most once, so that a late packet cannot undo a newer binding.

The Go SDK declares `a=ssrc-group:SIM` instead. The extensions would not fit beside its payload limit of 1,188 bytes on a 1,280-byte path, and they could not stop after
a report either, because a retransmission must be identical to its original. The previous release reads such a group as its first SSRC, so it forwards the smallest layer.

Heights come from the keyframe headers rather than from signaling. They stay right when an encoder scales down, and nothing is stored.

## Dropping frames without reusing a nonce

Dropping a temporal layer shifts the sequence numbers and picture ids every other frame. A retransmission or a late packet must get exactly the bytes that its index had,
or would have had. The sender therefore keeps runs of source indexes with their offsets and their highest temporal layer, and an output packet is a function of its source
packet and its run.

The hard case is a loss before the node, because the lost packet's layer is unknown:

| Option | Result |
| --- | --- |
| Hold packets until the gap is repaired | Adds the publisher's round trip for everyone |
| Forward the next frame whatever its layer | That frame may refer to a dropped one |
| **Give the gap sequence numbers, and send a late packet of a dropped frame without its payload** | No delay and no wrong reference. If a whole dropped frame was lost, its picture id stays unused |

`TestOneNonceNeverProtectsTwoDifferentRewrittenPackets` mixes switches, frame rate changes, reordering, NACKs, restarts from the cache and reopened streams, and compares the
encrypted datagrams of each index. It failed on its first case for each of three deliberate faults: the current offsets instead of the run's, the current temporal
layer instead of the run's, and an index for a packet outside its run.

The descriptor is rewritten in the output buffer, just before encryption in place. A copy at queueing time would hold a keyframe once for each subscriber.
The offsets grew a queued packet from 48 to 56 bytes, which took a 78-packet queue past a doubling: memory per transport went from 117.6 to 123.1 kB in
`TestMemoryPerTransportIsSmall`. My first guess, the downlink's new fields, explained 1.2 kB. Queues now grow by an eighth.

## Dividing the bandwidth

Strict priority gives a pinned 720p tutor 2 Mbit/s before any thumbnail. The lowest level for everyone first leaves the tutor at 180p and 7 frames a second in a large class.
A class may therefore take half of what it finds before the next class is admitted. With single-layer tracks and no preferences, the result is that of the previous allocation.

Three things prevent oscillation, since each switch costs all of a layer's subscribers a keyframe: a 20% margin for upgrades, a half frame rate that only a stream already on
the layer may use, and bitrates that omit one keyframe in 2 s.

No bandwidth is reserved for a layer that is not arriving, because a publisher on a poor uplink may never send it. It is only demanded.

## Preferences and demand are not committed

They change with every resize of a window. Committing them would load the store and add an event that the previous release cannot read. The client repeats them on each link,
so a standby has them before it is activated.

A publisher keeps its count across a move until the new node has measured something. Resetting it to all layers would start a 720p keyframe for every camera during a takeover.
The smallest layer never stops, so a new subscriber does not wait for signaling and an encoder restart. Stopped layers get no keyframe requests, because an encoder may
answer one on all layers.

## Measurements

- `BenchmarkForwarding` with single-layer tracks and 4 frames a batch, alternately on a shared 2-core machine: 281, 240 and 321 thousand packets per CPU-second before,
  and 284, 284 and 282 after. The noise exceeds any difference.
- The first version of `TestVideoOnASlowLinkPlaysOnALowerLayer` expected 360p on 1.2 Mbit/s and sometimes timed out. Packet counts per second showed 720p playing
  throughout at half its frame rate, which needed 1.06 Mbit/s and is a correct choice. The test's largest layer now has 3.4 Mbit/s.
