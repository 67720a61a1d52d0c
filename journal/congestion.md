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
