# Restoring 800 participants in 250 ms

## Floors
With R the round-trip time, C a commit (2.5 ms alone, 22 ms for 128 claims) and F a frame interval (67 ms):

| Case | Steps | Loopback | R = 80 ms |
| --- | --- | --- | --- |
| Crash | reset ½R, resume ½R, claim C, offer ½R, wait for a frame F, keyframe R | 89 ms | 289 ms |
| Silent failure | the same, plus 500 ms of silence | 589 ms | 789 ms |
| No standby | plus TCP R, upgrade R, DTLS 2R, and 2 ms of CPU per client | | 609 ms |
| Network switch, media | check ½R, keyframe request ½R, F, keyframe R | | 227 ms |
| Network switch, signaling | TCP R, upgrade R, resume R | | 240 ms |
| Collision | crossing ½R, answer with the new offer ½R, answer ½R | | 120 ms |

## Steps
`reference-crash` on 32 cores. The machine is about 72% busy before the fault, two thirds of that in the load generator, so single runs vary by
100 ms. Each row adds one change to the previous one, and lists the p99 of each run.

| Change | p99, ms | What it did by itself |
| --- | --- | --- |
| `baseline` | 508 to 626 (10 runs) | |
| Warm standby | 490, 454, 378 | About 120 ms |
| Start from the cached keyframe, and no request for a stream's first one | 271; later 395, 287 | About 120 ms. Each late answer had caused another keyframe for everyone |
| Busy workers read every 2 ms | 299, 290, 316 | Nothing measurable here; 80,100 to 89,600 packets per CPU-second, for 0.9 ms of median delay |
| The same with 4 ms (not kept) | 375; 344 with `GOGC=400` | 95,700 packets per CPU-second, for 2.1 ms |
| The load generator collects garbage 1 s before an event | (included from the second and third figures above) | Nothing measurable, although a profile had 27% of its time in the collector |
| Probe every 10 ms instead of 100 (not kept) | (included in 290, 316) | Nothing: the first probe already succeeds |
| The peer port closes first, and logs are queued | 276, 302, 284 | The first promotion came 9 to 22 ms after the first resume, instead of 27 to 39. The queue showed no effect |
| Claim all standby rooms at the first proof of a crash | 327, 283, 305 | Nothing measurable. Kept, because it also serves rooms whose clients miss the reset |
| Huge pages for the node's heap | 260, 216, 186; 253, 279, 225, 230; 293 over 10 runs | Median detection fell from about 85 to 33 ms |
| Huge pages for the load generator too (not kept) | 242, 225, 277 | Nothing |
| Rooms of unknown size take turns over the workers | **233 over 10 runs** | About 60 ms; packet delay p99 fell from 447 to 23 ms |

## What the time was
- **The kernel frees a dead process's memory before it closes its sockets.** In a small test, the socket closed 2 ms after SIGKILL at 10 MiB, 18 ms at
  100 MiB, 40 to 54 ms at 340 MiB, and 3 to 5 ms at 340 MiB in huge pages. We had assumed that a reset is instant. Many distributions grant huge pages
  only on request, so the node advises its future heap at startup. Peak memory rose from about 345 to 420 to 460 MiB, part of which is a longer packet cache
  that was added at the same time. Advising one 2 GiB block was a mistake: once in about 24 starts the runtime cleared it, and the node used 2 GiB.
- **The listener closed last**, 35 ms after the first client's socket, so the probe hung until then. A duplicate at a high descriptor closes first.
- **Three 40-person standbys shared one worker.** We blamed the store's disk and then the load generator. Putting the store and the history in memory
  changed nothing (282, 320). Listing the slowest rooms showed that they were always on one node, with 100 to 140 ms from sending a keyframe to its arrival.

## The gap in a planned restart
No packet is lost, but the largest delay of a stream rose by 38 ms at the median, 109 ms at p99 and 202 ms at most. We blamed 480 simultaneous keyframes and
spread the handovers over 1.5 s: 31, 113 and 196 ms, with the exit at 3.3 s instead of 2.0 s. So that guess explains the median at most. In the same runs the
load generator produced frames up to 177 ms late, which suggests stalls of the whole machine or of its garbage collector; that is not confirmed.

With the load generator in 16 processes and the [new media plane](forwarding-cost.md), the first run gave 13, 33 and 44 ms. We did not measure the two apart.

## What remains
Above the floor of 89 ms are 30 ms of closing 800 sockets, claims that take 41 ms at the median, and the burst of keyframes on a machine with little idle time.

## Cheaper signaling
Signaling was 40% of the survivors' CPU time during a restore. Four alternating runs each:

| Change | p99, ms |
| --- | --- |
| None | 204, 181, 193, 222 |
| JSON v2, one encoding per broadcast, shared writes, and the load tool's later encoding of events | 192, 181, 200, 187 |
| The same with a collector target of 100 instead of 400 during a takeover, to touch less new memory (not kept) | 205, 245, 203, 195 |

## Sixty nodes on one machine
In `peak-single-faults`, the machine is saturated from 20 to 200 ms after the crash, and the profile is flat. Before the fault, 59 nearly idle nodes use 5.7 cores and the store 2.4. Two alternating runs each, with one change added per row:

| Change | Cores: nodes; store | p99 of the 40-person rooms, ms |
| --- | --- | --- |
| None | 9.1, 9.0; 2.8, 2.8 | 236, 252 |
| Fixed gRPC windows, which saved 6,000 TCP segments a second | 8.8, 9.3; 2.6, 2.7 | 263, 296 |
| Merged watch events | 8.6, 9.2; 2.5, 2.6 | 235, 270 |
| One `poll` instead of reading 8 empty sockets | 8.5, 8.7; 2.4, 2.8 | 239, 266 |

None moved the restore time beyond the noise.

## Answers before offers
A publisher starts at its answer, which shared a message with an offer of 63 sections. In a 40-person room those messages arrived over 33 to 51 ms, and the wait for a frame came on top. The new owner now sends all answers first.
Five alternating runs of `reference-crash`, shortened to 8 s:

| | p50 of the 40-person rooms, ms | p99 of all, ms |
| --- | --- | --- |
| Before the changes above | 176, 152, 181, 173, 163 | 201, 180, 189, 202, 196 |
| With them | 173, 181, 159, 163, 170 | 203, 190, 217, 196, 212 |
| And answers first | 164, 152, 158, 147, 163 | 182, 211, 217, 195, 191 |

We expected 40 ms and got about 12 for the large rooms, and nothing measurable at p99. The processors are saturated either way.

| Not built | Estimated gain | Reason |
| --- | --- | --- |
| Collapse the first 64 MiB of a large heap into huge pages | 10 of the 23 ms before the sockets close | More kernel-specific code for 5% |
| Group the claims | 10 ms. Applying all 126 takes each member 6 ms | The size of a grouped reply has no useful bound |
| Request the keyframe when the socket closes, and hold it for the new transport | 35 ms | A browser cannot do it, so it would mostly improve the benchmark |
