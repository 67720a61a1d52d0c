# Keeping audio on a small link

**Problem.** A member of a 40-person class receives 4.6 Mbit/s, of which 0.7 is audio. On a 1 Mbit/s link four of five packets of every stream are lost.

| Option | Verdict |
| --- | --- |
| pion's GCC estimator | It runs goroutines and a pacer per transport and allocates per packet. It also assumes an encoder that follows its estimate, whereas we can only turn streams on and off. Not tried |
| Loss in receiver reports | One report a second is too slow for 2 s, and it cannot tell a deep queue or random loss from congestion. Not tried |
| Transport-wide feedback with a threshold detector | Built. It costs 8 bytes a packet and ten feedback messages a second |

pion/rtcp allocates for every packet that feedback covers, so we read and write that one message ourselves and test it against pion in both directions.

The only way to probe without RTX or padding is to resume a stream, which costs its publisher a keyframe.

## Link model (`internal/rtc/congestion/link_test.go`), audio loss before retransmission
| Detector | 1 Mbit/s with a queue of 30 ms | 100 ms | 1 s |
| --- | --- | --- | --- |
| A standing queue of 50 ms, or 15% loss | 3.9% | 0.03% | 0 |
| Also 5 ms and two losses, once the link is limited | 0.6% | 0.06% | 0 |

The second rule applies only to a limited link, because random loss and a few milliseconds of drift would otherwise pause video on a healthy one.

## What a review found
- Behind a queue of 3 s, feedback named only packets that the history had dropped, so the estimator saw nothing and 40% of the audio was lost for good. Stale feedback now lowers the limit.
- **A retransmission got a new transport-wide number under the same AES-GCM nonce**, which reveals the authentication key. Every test passed, because receivers accept
  it. Retransmissions are now identical to the original. No release had this fault.

## Scheduling stalls

**Problem.** On a contended host, a run at 80 ms RTT with no limit and no loss paused 82 video streams. One stall cannot do that, because the packets behind it arrive on time.
But a packet can wait for a stall of the node, and for one of the client on either side of the emulated delay. All packets of a window then waited up to 449 ms.

We recorded the feedback of 66 transports twice: while the nodes and the load worker were stopped for 20 to 100 ms with 5 to 60 ms in between, and on 2 cores with a load average of 35.
A stall is a jump in delay of 15 ms that a burst follows. Transports that each rule would have limited:

| Added to the 50 ms threshold | Stopped | Contended |
| --- | --- | --- |
| Nothing | 44 | 34 |
| The sum of the stalls in two windows | 9 | 3 |
| The longest stall of 4; 8 windows | 6; 0 | 2; 2 |
| 100; 150; 200 ms for 8 windows after any stall | 10; 5; 0 | 0; 0; 0 |
| Twice the longest stall of 2; **4** windows | 6; **0** | 1; **0** |

We built the last, as a decaying peak. A constant would delay detection by as much on a radio link with 20 ms bursts.

The allowance can exceed a real bottleneck's buffer, so loss must cancel it. In the model (`internal/rtc/congestion/stall_test.go`, 20 seeds), 4.6 Mbit/s go through a 100 ms buffer to a stalling receiver:

| The allowance is off | Audio lost at 1 Mbit/s | Detection at 4.2 Mbit/s, median; max | Seeds that pause on a fast link with 0; 1; 5% loss, if the sender stalls too |
| --- | --- | --- | --- |
| Always | 0.22% | 0.98; 1.36 s | 12; 20; 20 |
| Never | 1.78% | Not in 10 s | 0; 0; 0 |
| Above 7.5% loss, or at any loss while limited | 1.72% | 1.89 s; not in 10 s | 0; 0; 2 |
| Above 7.5% loss, or while limited | 0.21% | 1.89 s; not in 10 s | 0; 0; 2 |
| Above 4% loss, or while limited | 0.21% | 1.43; 1.80 s | 0; 0; 12. A false limit outlasts 15 s in 8 seeds |
| **Above 4% loss, or while limited for 16 s after a loss** | 0.42% | 1.43; 1.80 s | 0; 0; not run. No false limit outlasts 15 s |

Without stalls, detection takes the same time as before, to the millisecond: 485 ms at 1 Mbit/s and 883 ms at 4.2. With stalls and a 1 s buffer the median rose from 464 to 773 ms and from 0.98 to 2.83 s.

**On real processes**, 34 participants with a takeover were stopped as above, on 2 cores that other jobs shared. They had 1,012 and 1,531 pauses before the change. With it, and three variants of the rule for
limited links, 15 of 19 runs had none. The final code had none in 8 of 11, and 37, 88 and 643 in the others, the last beside a second scenario.

**What remains.** Stalls on an emulated 1 Mbit/s link lose audio with either detector: 7.0 and 10.3% of all packets before, 7.6 and 9.8% after, in simultaneous runs of 16 participants.
Our guess is that the emulator, which stalls too, drops the burst at its 100 ms buffer. On the same 2 cores `class-weak-link`, which needs 8, lost 0.015% of its audio at a load average of 3 and 36% at 15.

In `class-bandwidth-drop` video returned at a load average of 7. At 12 and 30, streams stayed paused and the checker reported violations. A trace of the last run shows the ten slow links limited after two windows each.
Another 31 senders were limited 30 s or more later, most of them when the starved client process was 0.3 to 1.6 s behind. That is a growing queue, and the allowance does not cover it.

## Random loss, padding probes and pacing

The sections above describe the first estimator. This one replaced its loss rules and its probes. All figures here are from virtual clocks.

**Problems.** 10% random loss with jitter paused video for up to 57 s. A 720p camera on 1.2 Mbit/s was paused or resumed 13 times in 21 s: resuming it raised the limit
so far above the capacity that the wait was reset. A screen with 150 kB keyframes never appeared on 1 Mbit/s.

| Way to probe | Verdict |
| --- | --- |
| Resume a stream | Flaps, and costs a keyframe. Kept only for a subscriber that receives no packets; its waits are now 2, 4, 8 and 8 s |
| RTP padding | Takes sequence numbers from a stream, so every mapping for NACKs and nonces changes. Not tried |
| Retransmissions | They must repeat their transport-wide number, so feedback does not report them, and they cost encryption. Not tried |
| A short packet train | Jitter and token buckets would distort it. Not tried |
| **STUN indications for 300 ms, judged by the media packets between them** | Built |

### Against pion's GCC
`go test ./internal/rtc/congestion -run CompareWithPion -v -args -compare`: 60 s, 3 seeds, the same load, link and choice of streams. The queue is 100 ms unless stated. Each cell is rsfu; pion.
Pauses include the first one of each camera that does not fit. Recovery is the longest time until all cameras play after the link rises to 20 Mbit/s.

| Trace | Cameras playing | Pauses | Audio lost before repair | Recovery |
| --- | --- | --- | --- | --- |
| 3 cameras, 10% loss, RTT 150 ms, jitter 30 ms | 3; 0.6 | 0; 3 | 9.9; 10.0% | No pause; not in 60 s |
| The same at 400 and 80 ms | 3; 0.7 | 0; 3 | 10.0; 9.9% | No pause; not in 60 s |
| One camera of 1.5 Mbit/s on 1.2 | 0; 0 | 1; 5 | 0.10; 0.63% | 2.9; 11.7 s |
| 24 cameras on 1.5 Mbit/s | 3.1; 3.8 | 21; 47 | 0.16; 1.3% | 3.2; 18.2 s |
| With a 30 ms queue | 4.1; 16.1 | 20; 8 | 0.91; 18.8% | 3.8 s; not in 60 s |
| With a 1 s queue | 3.2; 24 | 21; 0 | 0.01; 26.1% | 3.0 s; never limited |
| On 3 Mbit/s with 2% loss and jitter | 11.8; 24 | 12; 0 | 2.1; 11.6% | 2.8 s; never limited |

We kept ours. pion starts at 10 Mbit/s here and gets no padding, which is not how it is meant to be used, and we did not investigate the rows in which it never limits.
Its figures vary between runs: the recovery of the single camera was 3.8 s in another.

### What failed
- The first probes fed the stall meter, and measured their queue against a delay from before an earlier queue had drained. Behind a 1 s buffer they raised the limit above the capacity,
  and up to 3.7% of the audio was lost with stalls. Fixing both, and starting a probe without the pacer's 20 ms of credit, brought every case below 1%. The three were not measured separately.
- Without any allowance for stalls in a probe, a false limit outlasted 15 s in 15 of 20 seeds. With the allowance until the wait first doubles, in none.
- The pacer first honored NACKs that had crossed a retransmission, and so sent each repair twice. A 150 kB keyframe took 2.8 s on 1 Mbit/s instead of 1.6 s.

### Large keyframes
`go test ./internal/forward -run LargeKeyframeCrosses -v`, at 70 ms RTT with a 100 ms queue. No case causes a pause or another keyframe. Each cell is with audio and interframes; static.

| Keyframe and link | Transmission | First picture, capacity unknown | A later keyframe |
| --- | --- | --- | --- |
| 150 kB, 1 Mbit/s | 1.2 s | 1.62; 1.65 s | 1.42; 1.31 s |
| 300 kB, 2 Mbit/s | 1.2 s | 1.57; 1.64 s | 1.37; 1.31 s |
| 312 kB, 5 Mbit/s | 0.5 s | 0.76; 0.88 s | 0.58; 0.57 s |

### What remains
- A camera of 1.57 Mbit/s on 1.4 Mbit/s with a 30 ms queue is never limited. Probably the queue empties between frames, so its loss passes for random.
- Two keyframes in quick succession on a link of unknown capacity took 5.6 s to the first picture. That was before the fix of the crossed NACKs, and was not measured again.
- A failed probe adds about 60 ms of delay to audio every 2 s. With a 30 ms queue it loses packets, so the wait grows to 8 s and recovery can take longer than 5 s.
- A late subscriber is not served from a cached keyframe. The cached frames would need compressed timestamps that are the same in every retransmission.
- A new link does not inherit the limit.

## Tests that the pacer had weakened
An independent review found that the pacer's commits had relaxed three checks.

- **Video after a backlog on 1 Mbit/s never returns.** `TestQueueThatOutlastsTheHistoryIsDrained` had been moved to 1.2 Mbit/s, which hid this regression. The limit settles at 878 kbit/s, and audio plus one camera with
  its upgrade margin needs 889. The next probe is 1.2 times the measured capacity, so it fails, and a first probe raises nothing. The limit would also have to rise by `minCapacityGain`.
  It was [fixed later](../bugs/video-flapping.md).
- The small-link test could pass at 1 Mbit/s without any video. It again requires a camera, and passes.
- A transport without feedback takes 120,259 bytes, and its bound was 120,000. A `downlink` now has 344 bytes, in the size class of 352. The bound had been raised to 122,000, and is now 121,000.

## Video lost on an unlimited link
The false limits were [fixed later](../bugs/false-congestion.md). On f5a533a, `reference-crash` with seed 403 had 16 violations of check 8, and `reference-pause` with seed 401 had 337. The other four runs had none.
We traced one subscriber of a 40-person room in each run. Both lost video about 5 s after the start, while 1,607 clients were joining and long before the fault. Their packets arrived tens of milliseconds apart and up to 0.8 s late,
and then whole frames were missing up to the next keyframe. One subscriber was told of pauses until 8.5 s, and the other of none.

That pattern suggests that the estimator took a delay on the busy machine for congestion, and that the pacer then dropped frames by age. The history does not record the limit, so this cause is inferred.
Two things need a fix: the false limit, and video that is dropped without a pause that tells the client.
