# Joins and media on an overloaded cluster

**Problem.** An hour of `churn` on 8 cores had two faults that we could not explain. One subscriber received nothing for 2 s, and two-person rooms had a join p99 of 20 s. Its history was gone.

## Reproduction
Eight minutes of the unchanged scenario showed neither, twice. Reading the code gave five theories about the choice of path and no proof. We then tripled the rate of waves, on several machines at once,
and disturbed the runs from outside, so that the checker knew of no fault that would excuse a gap:

| Disturbance | Join p50; p99 before, s | After | Fewest of 1,600 connected before | After | Violations before | After |
| --- | --- | --- | --- | --- | --- | --- |
| None | 9.5; 37 | 0.5; 6.5 and 9.6 | 0 | 983, 1,058 | 3 | 0, 1 |
| 60 busy loops for 4 s of every 23 | 10.6; 41 | 0.3 to 0.9; 5.7 to 12.4 | 0 | 366, 912, 932 | 13 | 15, 0, 1 |
| 6 of 27 client processes stopped for 0.5 to 0.9 s at a time | 0.6; 22 | 0.3; 2.9 | 12 | 1,054 | 2 | 0 |

"After" has the first five changes below. We measured them only together, and on other hosts than "before"; each has its own unit test.

## Causes
| Cause | Evidence | Change |
| --- | --- | --- |
| After 2 s of silence the Go SDK replaced its socket, and closed the old one 3 s later. A stalled node read the old socket's checks after the new one's, and sent the media back to it | One subscriber of a room lost 2 s, beginning 5 s after the node's stall did | Checks carry the socket's number. An old socket is read until the new one is answered |
| A node was `overloaded` until all its video had recovered, at 5% a second. Small rooms suffered because only they are still being created late in a wave | The flag lasted 34 s after a stall of 4 s, with the machine half idle | Only a room that is still too slow counts |
| A refused join dialed every node twice a second, which took the remaining CPU time | 156,681 refusals in 2 minutes | The error `no_capacity`, and one dial every 3 s |
| A client gave up on a `hello` after 1.5 s, so a slower node welcomed only closed sockets | One client tried 8 times in 15 s | The second `hello` waits 5 s |
| A client confirmed events on its old connection while its resume was queued, and the owner trimmed them. It missed nothing, but the replay had a gap | 2 violations of check 6 | No confirmation while a `hello` is pending. Relaxing the check would have hidden real gaps |
| The [dispatcher waited behind signaling](forwarding-cost.md#the-raw-sleep-under-contention) | Packets took 4 s through a node whose heartbeats took 1 s | It uses a Go timer while goroutines wait |

The first fits the hour's violation: the gap, the keyframe after it, and the single subscriber. Without that history, this remains an inference.

Not built: a longer hold-down for an old address, which no stall length bounds; and falling back when a TCP connection closes, our first suspect, which no trace showed.

## What remains
With all six changes, one run with busy loops on a contended host still had 17 violations of check 8: gaps of up to 3 s, and video paused for 25 s. Acknowledgements took 2.9 s at p99, and packets 3.3 s, so the whole node was starved.
In the four gaps that we traced after the first five changes, newer packets had overtaken older ones by up to 4 s, as they do when a publisher's new socket is read before its old one.
