# An overloaded node lowers the cameras' bitrate first

**Problem.** At [the peak](peak-runs.md), a healthy node paused nearly all of its 1,700 videos for a loss of a second or two, many times a minute. A lost zone kept video paused for 40 s, and lost a tenth of the audio.
The [controller](overload-controller.md) had one remedy for a camera with one layer, the pause, and that costs a keyframe to undo.

## What a trace showed
12 nodes on 8-core virtual machines, with the peak's 750 people each. A temporary build logged each node's packets by kind, and its controller's inputs, five times a second.

| Finding | Evidence |
| --- | --- |
| All loss is at the node's own interface | Its drop counter matches the loss. No socket and no client's host dropped a packet. The queue holds 2,000 packets, or 10 ms |
| Repairs tip the link over | Half a second after a zone's takeover, a survivor sent 200,000 first copies a second, 80,000 retransmissions, and received 45,000 RTCP packets instead of 15,000. It lost 50%. The ration's burst of 40 for each of 1,200 subscribers is 48,000 packets |
| The Go SDK sent a datagram for each gap | And repeated it up to six times while the node refused the repair |
| The first reduction measured that storm | It took half of the capacity for all of it |
| A woken node stayed overloaded for 10 s without a room | The last report of each closed room was late, and nothing replaced it. No room could return to that node meanwhile |

## Options
| Option | Verdict |
| --- | --- |
| Several SRTP packets in one datagram, with 20 ms of delay | Computed: 40% fewer packets, without any loss of quality. Only the Go SDK could do it, so the benchmark would gain and the students would not. Not built |
| Merge Opus frames into packets of 40 or 60 ms | Browsers accept that. Computed: a fifth of the link. It changes sequence numbers, which hedged audio and the moving transport rely on. Not built |
| Read the interface's drop counter, and hold the output back | It would be exact here, but a cloud's shaper drops packets without a counter, and a real NIC has back pressure. Not built |
| A longer interface queue | It is the host's setting, and would change the test bed |
| **Ask the publishers for a lower bitrate** | Built. A browser follows REMB within a frame. At 40%, most frames of a small camera fit one packet, which saves 70% of what a pause of all video saves, and it also lowers the node's input |

One absolute limit for all cameras would not do: the large rooms' cameras of 150 to 200 kbit/s cause most packets, so a limit that reaches them takes nine tenths from a pair.
A simulcast publisher gets no limit, because that would stop its largest layer and leave the small ones. Its subscribers get half the frame rate, which needs no keyframe.

## Results
The same 27 machines, one shortened run each, in this order. The zone has a third of the nodes. "Adaptive" cameras follow `Session.SendLimit`, as a browser's do; the older builds never lower it.

| Build | Crash; pause, p99 | Zone p50; p99 | Zone's audio lost | Packets lost; paused, millions |
| --- | --- | --- | --- | --- |
| Reduction after one window, and the SDK's request budget | 0.51; 0.64 s | 0.56; 25 s | 5.3% | 3.6; 2.9 |
| b0db9171 | 3.7; 0.87 | 0.48; 34 | 10.6% | 7.3; 9.7 |
| c543c8a | 0.41; 0.62 | 0.48; 42 | 8.6% | 8.6; 8.4 |
| **Also a small repair burst, a reduction at the first hedged audio, a later pause, and rooms that return** | 1.4; 1.5 | 0.45; **1.45** | 0.16% | 0.31; 0.97 |
| The same with 610 people per node | 0.41; 0.61 | 0.45; 6.5 | 0.20% | 0.24; 0.29 |

The fourth row adds four changes at once, one of them the planner's, so their separate gains are not measured. In its trace, retransmissions after the takeover peaked at 24,000 a second instead of 80,000.
Its slow single faults were rooms whose standby ran on a host that withheld a fifth of its CPU time. In the last row, one host stalled for a second during the zone's loss, and paused its video.
c543c8a shared its first minute with the remains of a failed run on two hosts. It and b0db9171 do not differ by more than the hosts vary, so the suspected regression between them was not one.

**Wrong guesses.** The reduction alone was expected to be enough. It came half a second too late, and the retransmissions filled what it freed. With one window as its evidence, healthy nodes also reduced for a third of the time.

## Costs
- A noisy host lowers its cameras without a fault. `rsfu_media_video_reduction_percent` shows it.
- If the cameras ignore the limit, a link that a takeover fills is shed after about 1.2 s instead of 0.6 s.
  An independent review showed that this also held for an excess that no reduction reaches. A loss of 45% after a rise by half is therefore shed at once, which only the model has tested.
  A takeover that hedged audio announced still waits (M23): on real links, its burst lost up to 52% for 0.6 s on a node that then carried all of it.
- A trial of 700 ms for a backlog of up to 400 ms would have spared the stalled host above. It let the model's delay reach 806 ms in a real overload, so the bound is 200 ms.
