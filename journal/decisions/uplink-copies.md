# Copying the uplink to the standby, or a keyframe

## Problem

At a takeover the standby gets the packets after its checkpoint from the publishers. A subscriber may have lost an earlier one, whose repair the old owner never finished. A Go publisher still has that packet.
A browser has forgotten the video that feedback has acknowledged, and on a fixture its subscriber then froze for 3.3 s, until it asked for a keyframe itself.

## Options

| Option | How |
| --- | --- |
| **A keyframe at once** | The standby asks for one when a NACK names a packet from before its checkpoint. It fetches audio, and a Go publisher's video |
| Copy the videos that have a lossy subscriber | The mirror's messages carry their packets, which start the standby's cache. A subscriber is lossy for 20 s after one loss |
| Copy every video that has a subscriber | The same, without that condition |
| Copy only what a subscriber has requested | Not built. The packets that matter were lost in the last round trip before the crash, so their NACKs have not arrived |
| Delay the publisher's feedback, so that it keeps its packets | Not built. Its congestion control would react later, in every call |

Commit ac29aed8 has both copies, behind `RSFU_COPY_UPLINKS`.

## What a crash costs

`BenchmarkUplinkCopies` of that commit runs real engines on a virtual clock, with one simulcast camera that behaves like a browser's, and loss on the downlinks. Each row is 100 crashes at random phases, detected after 60 ms.
The gap is a subscriber's longest time without a frame. The model's keyframes are as small as its other frames, which favors the keyframe.

| RTT, loss | Subscribers and their packets a second | Crashes with a keyframe | Gap in ms, p50; p90; p99 | The same with the selective copy |
| --- | --- | --- | --- | --- |
| 40 ms, 0.1% | 1 at 300 | 0% | 110; 110; 110 | 110; 110; 110 |
| | 4 at 75 | 1% | 110; 110; 110 | 110; 110; 110 |
| | 11 at 25 | 2% | 110; 110; 120 | 110; 110; 120 |
| 80 ms, 1% | 1 at 300 | 12% | 160; 280; 370 | 160; 210; 270 |
| | 4 at 75 | 17% | 160; 170; 360 | 160; 170; 270 |
| | 11 at 25 | 21% | 160; 170; 300 | 160; 170; 260 |
| 160 ms, 2% | 1 at 300 | 66% | 500; 570; 730 | 350; 390; 730 |
| | 4 at 75 | 58% | 240; 510; 640 | 240; 380; 470 |
| | 11 at 25 | 62% | 240; 350; 600 | 240; 290; 470 |

The selective copy left a keyframe in 1 of the 900 crashes, and the full copy in none, with the same gaps. [The calculation](shadow-checkpoints.md#copying-the-uplink-or-a-keyframe) had expected 2%, 28% and 63%.
With the field load's mix of links, about 15% of browsers' cameras therefore send a keyframe, against a target of 5%.

## What a copy costs

We ran 88 participants with the field load's kinds of rooms and links on real nodes, without a fault, three times each in turn. The machine was shared, so the last column divides by the load generator's CPU time, which varied with it.

| Policy | Peer traffic | As full packets, beside 25,500 media packets a second | Nodes' CPU-seconds in 15 s | Relative |
| --- | --- | --- | --- | --- |
| A keyframe | 68 kB/s | 0.2% | 8.6 to 8.8 | 1 |
| The selective copy | 3,170 to 3,340 kB/s | 9% | 10.3 to 12.0 | 1.12 |
| The full copy | 3,430 kB/s | 10% | 9.9 to 11.7 | 1.12 |

We had expected the selection to halve the cost. But a subscriber with 0.1% loss and a few hundred packets a second also loses one every few seconds, so nearly every video was copied. A threshold on the loss rate could leave out the broadband half.
The nodes do not inherit the load generator's variable, so a run needs a `--server-binary` script that sets it.

## Decision

**The keyframe.** A copy saves at most one round trip, once per crash, on links that lose a packet every second anyway. It costs every second of every call, and in packets, which limit a node at the peak. With the feature's own 10%, it would also exceed the budget of 15% more CPU time.
