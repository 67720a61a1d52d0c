# A screen was paused on a link that could carry it

**Found by** the independent tester of the pacer.

**Symptom.** A screen of 600 kbit/s and 5 frames a second, with keyframes of 30 kB, was paused for 6 to 14 s in total on a lossless link of 950 kbit/s, without a fault. Check 8 failed in 4 of 4 runs, and in 0 of 4 on 3 Mbit/s.
Late joins make it worse. With more varied frame sizes and a planned restart, f25e9c2 failed in 3 of 3 runs too.

**Cause.** We guessed at the keyframes that each resume requests. A build that logged every estimate and allocation showed three other causes:

1. Frames overflowed the link's queue, which drained between them. The first estimate counted that idle time, and was as low as 311 kbit/s.
2. A stream's rate counted six frames in the time of five, and so jumped by up to a third at the start of each period.
3. Five to ten frames are a small sample. Any peak above the limit paused the video for 2 to 8 s, although the pacer held only a frame or two.

**Fix.** The first estimate uses the packets that waited behind their predecessors. Later ones do not, so that a limit that is too high still falls.
A stream's rate covers whole frames with their intervals. A playing single-layer video is not paused while 80% of it fits and no packet in the pacer has waited 500 ms.
With only the first two changes, frames that vary by 80% still failed check 8.

Both builds ran side by side with seeds 1 to 4, on 32 cores at a load average of over 200, where the generator fell behind. The second variant has `size_variation: 0.8` and `restart_node` at 15 s.

| Variant | Runs that failed check 8, before and after | Pauses before | Pauses after |
| --- | --- | --- | --- |
| As below | 4, 1 | 66, 61, 52, 77 | 2, 4, 2, 0 |
| With a restart | 4, 2 | 103, 115, 95, 87 | 23, 10, 5, 12 |

We repeated those three failing seeds and a fifth at a load average of 150, where the generator kept up. All four passed, with 0 to 3 pauses.
`video-slow-link`, `video-random-loss`, `video-slides`, `video-class`, `screen-limited`, `class-weak-link` and `hd-limited-crash` had no violation with the fix.
`large-keyframes`, `class-bandwidth-drop` and `phone-steady` failed with both builds at a load average of over 200, except for one seed of the first, which both passed.

**Cost.** A video that needs up to 25% more than it has can be 500 ms late before it is paused.

**A second cause.** About one first estimate in eight was 30 to 58% too low. A build that logged every datagram showed why, in six runs of the scenario below at a load average of 150 to 175.
Until it has a limit, the node does not pace, so retransmissions leave in bursts and compete with the next frame for the link's queue. They have no feedback of their own.
The estimator adds at most 1,500 bytes of them (`maxUnpacedBytes`) to the next new packet, and loses those too if that packet is lost. So it counts the time that the link spends on retransmissions, but few of their bytes.

| Build | Seeds | First estimates | Range, kbit/s | Over 30% too low | Over 30% too high | Pauses |
| --- | --- | --- | --- | --- | --- | --- |
| Only logging added | 1 to 6 | 228 | 402 to 1,226 | 27 | 0 | 17 |
| No retransmission before the first limit | 1, 2, 3, 5 | 168 | 912 to 960 | 0 | 0 | 0 |
| `maxUnpacedBytes` of 60,000 | 1, 5 | 76 | 482 to 1,774 | 2 | 17 | 3 |

We also replayed the logged datagrams through a model of the queue. With the retransmissions that it delivered, the 27 low estimates become 836 to 1,251 kbit/s, and 21 of them 928 to 998.
Neither variant is a fix. The first lost 1,687 to 2,380 packets a run instead of at most 57. The second counts retransmissions that the link dropped.

Each of the 17 pauses followed one of the 27 low estimates. Fifteen lasted about 2 s, and the others 5.4 and 6.0 s. The longest failed check 8, although the generator kept up.
No probe ends such a pause in these rooms, which have no audio: the node raises the limit untested after 2 s without a packet.
The two long pauses began within 0.5 s of the time for the first probe. Their length fits a probe that got too little feedback, and so waited for its timeout of 3.5 s and 2 s more. The build did not log that timeout.

**Its fix.** Whether the link delivered a retransmission cannot be known, but the estimate does not need that. The sender marks each packet that follows a datagram without feedback, and the rate of the waiting packets omits the gaps that contain one.
A measurement continues over windows until it has 50 ms. On the link model (`TestRetransmissionsDoNotLowerTheFirstLimit`) the first limit rose from 405 to 860 kbit/s.
In one run of the scenario below, on four busy cores, the 38 first estimates were 792 to 960 kbit/s, and nothing was paused.

**The packets lost in a planned restart.** These rooms reported 1,500 to 4,300 lost video packets, without a violation for them. That was no regression: f25e9c2 had it in 2 of 4 later runs.
In two histories with 1,858 and 3,455, every gap of over 30 packets near the restart coincided with an announced pause. The smaller ones are few, and nearly all directly precede one.
The report counts a paused packet as lost if its gap is near an outage, and a move is one. With the fix, the same two seeds reported 243 and 220.

**Tests.** `TestFirstLimitOmitsTheIdleTimeBetweenFrames`, `TestRateMeterDoesNotOverstateAStreamOfFewFrames`, `TestScreenIsPausedForALastingExcessButNotForAPeak` and `TestScreenFarAboveTheLimitIsPausedWithinASecond`.
The scenario, with `--seed 1`:

```yaml
name: variants
duration: 30s
cluster: {nodes: 2, store_members: 1, node_cores: 2}
media: {encoder: browser, screen: {kbps: 600, fps: 5, keyframe_kb: 30}}
rooms:
  - {name: joins-950, count: 3, size: 12, start_at: 0s, join_over: 27s, publish: {screen: 0.083}, network: {rtt: 70ms, down_kbps: 950}}
  - {name: nojoins-950, count: 2, size: 6, publish: {screen: 0.166}, network: {rtt: 70ms, down_kbps: 950}}
  - {name: joins-3000, count: 2, size: 12, start_at: 0s, join_over: 27s, publish: {screen: 0.083}, network: {rtt: 70ms, down_kbps: 3000}}
```
