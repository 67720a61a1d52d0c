# Video is paused for about 4 s after a switch to a small, lossy link (open)

**Found by** the independent tester of the video fixes, also with bbc96e9.

**Symptom.** A subscriber of a simulcast camera of 1,200 kbit/s switches from 20 Mbit/s to 700 kbit/s, both with 10% loss. About 1 s later the node pauses the camera for 3 to 6 s, so the first picture takes 5 to 7 s and check 3 fails.
In ten runs of the scenario below, that hit 29 of 800 such switches, at a load average of about 100. In the three runs in which the generator kept up, it hit 3 of 240.
The failures after a switch to the fast link were [an error of the load test](repaired-keyframe-not-counted.md).

**Cause.** The node's first estimate of the new link is far too low. In a build that logged it, the median of 160 was 698 kbit/s, but 12 were below 250, and the lowest was 5.
The smallest layer and the audio do not fit such a limit. The first probe follows 2 s later, or 3.2 s if the verification of the limit lowers it again, and two or three probes take another 1.5 s.

In three logged sequences before a low estimate, the link's queue was full, and few of the packets that have feedback got through it. Until it has a limit the node does not pace, and it sends retransmissions and parity, which have no feedback.
The estimator counts at most 1,500 bytes of retransmissions per packet, and no parity. This resembles [the low first limit of a screen](screen-paused-on-sufficient-link.md).
We did not measure the share of each kind of datagram. Retransmissions alone do not explain it: a build that ignored NACKs for video before the first limit still had 7 of 160 estimates below 250 kbit/s.

**Fix.** None. Counting datagrams without feedback also counts those that the link dropped, which made the first limit too high for the screen.

**Test.** `TestKnownIssueLossySwitchLowersTheFirstLimit` gets a first limit of 370 kbit/s with loss, and 630 without. Its model has one layer and loses only video, and does not reach the lowest estimates or show the pause.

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
