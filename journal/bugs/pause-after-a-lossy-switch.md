# Video is paused for about 4 s after a switch to a small, lossy link

**Found by** the independent tester of the video fixes, also with bbc96e9.

**Symptom.** A subscriber of a simulcast camera of 1,200 kbit/s switches from 20 Mbit/s to 700 kbit/s, both with 10% loss. About 1 s later the node pauses the camera for 3 to 6 s, so the first picture takes 5 to 7 s and check 3 fails.
In ten runs of the scenario below, that hit 29 of 800 such switches, at a load average of about 100. In the three runs in which the generator kept up, it hit 3 of 240.
The failures after a switch to the fast link were [an error of the load test](repaired-keyframe-not-counted.md).

**Cause.** The node's first estimate of the new link is far too low. In a build that logged it, the median of 160 was 698 kbit/s, but 12 were below 250, and the lowest was 5.
The smallest layer and the audio do not fit such a limit. The first probe follows 2 s later, or 3.2 s if the verification of the limit lowers it again, and two or three probes take another 1.5 s.

In three logged sequences before a low estimate, the link's queue was full, and few of the packets that have feedback got through it. Until it has a limit the node does not pace, and it sends retransmissions and parity, which have no feedback.
The estimator counts at most 1,500 bytes of retransmissions per packet, and no parity. This resembles [the low first limit of a screen](screen-paused-on-sufficient-link.md).
We did not measure the share of each kind of datagram. Retransmissions alone do not explain it: a build that ignored NACKs for video before the first limit still had 7 of 160 estimates below 250 kbit/s.

**Fix.** Counting datagrams without feedback also counts those that the link dropped, which made the first limit too high for the screen. The estimate instead omits the gaps that contain one, as for the screen.
That alone changed almost nothing here, because the limit came before 50 ms of other gaps had. A log of each estimate showed that even one such gap of 14 ms gave 665 kbit/s where the window gave 249 to 513.
So 10 ms now suffice if a gap was omitted, up to three times the window's rate, because jitter can shorten so few gaps.

| First limit of 630 kbit/s on the model, 60 seeds: lowest; median | Before | Omitting gaps | And 10 ms suffice |
| --- | --- | --- | --- |
| 1.3 Mbit/s with parity | 366; 627 | 366; 627 | 606; 627 |
| 1.3 Mbit/s without | 411; 526 | 411; 526 | 411; 606 |
| 2 Mbit/s with parity | 280; 469 | 280; 486 | 392; 627 |
| 2 Mbit/s without | 297; 436 | 297; 436 | 366; 627 |

With three rooms of 12 in the scenario below, one run of each build on four busy cores had 9 pauses before and 4 after, and no violation.

## What remains

About a tenth of the estimates in those runs were still 211 to 400 kbit/s. Their first reported packet had already waited in a full queue, so no packet seemed to wait, or a repair lay in every gap. `TestKnownIssueLossySwitchLowersTheFirstLimit` shows the latter.
Packets that were sent together would give the rate without a base delay, but behind a policer they give the line's rate. That was not built.

With all 20 rooms, both builds had 70 violations, no picture for up to 11 s, and no pause. The [overload controller](../../docs/bandwidth.md#feedback-and-retransmission-in-an-overload), which is newer than this scenario, probably takes a loss that all rooms share for the node's own, and then ignores requests for video. That was inferred from the run with three rooms, and not traced.

```yaml
duration: 32s
cluster: {nodes: 1, store_members: 1, node_cores: 2}
media: {encoder: browser}
rooms:
  - {name: lossy, count: 20, size: 3, start_at: 0s, join_over: 1s, publish: {audio: 1, video: 0.33333},
     media: {video: {kbps: 1200, fps: 30, layers: 3}}, network: {rtt: 70ms, loss: 0.1, down_kbps: 20000}}
events:
  - {at: 4s, action: limit_bandwidth, rooms: lossy, fraction: 1, down_kbps: 700, for: 11s, switch: true}
  - {at: 20s, action: limit_bandwidth, rooms: lossy, fraction: 1, down_kbps: 700, for: 11s, switch: true}
```
