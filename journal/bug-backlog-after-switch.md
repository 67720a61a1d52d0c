# A keyframe waited behind seconds of video after a switch to a slow link

**Found by** the load tool. In `video-class-switch` with seed 701, one subscriber had no usable picture of the pinned tutor for 5.5 s after it switched from 20 to 1.5 Mbit/s, which fails check 3.
Four more runs (seeds 701 to 704) passed, as did four of f25e9c2, of which one delayed a packet by 6.3 s.

**Cause.** We inferred it from the history and the code, without instrumenting the node. The node found the limit after 0.5 s and chose 360p, whose keyframe followed within about 0.2 s.
The subscriber still received twelve earlier frames of 720p first, until 4.5 s after they were sent, because streams take turns and the pacer exceeds the limit by only 8%.
A keyframe replaced a queue only if its first packet had waited 200 ms. A queue that has just filled is younger, and so is a retransmission, which goes to the front.

**Fix.** A keyframe also replaces a queue in which any packet has waited 200 ms, or whose delta frames take 200 ms at the pacer's whole bitrate.
We first counted the bytes of keyframes too. That discarded a large keyframe that was about to start, and failed an existing test.

To see it more often, we ran a copy of the scenario in which half of the class switches three times, for 9 s each. Both builds ran side by side with seeds 2 to 7, on 32 cores at a load average of 27 to 70.

| | Runs that failed check 3 | Longest restore time of each run, s |
| --- | --- | --- |
| Before | 5 of 6 | 9.0, 3.6, 6.5, 5.2, 6.3, 5.4 |
| After | 2 of 6 | 2.4, 6.5, 2.2, 3.0, 4.0, 9.0 |

The samples are small, and the scenario itself shows no gain: it failed 2 of 9 runs before (5.5 and 5.6 s) and 2 of 9 after (5.2 and 15 s).

**Cost.** A keyframe discards delta frames up to 200 ms sooner than before, and scans its stream's queue once.

**What remains.** We read two of the four remaining failures. In one, a 180p stream lost ten frames at the switch, and then stayed up to 1 s behind, with further losses and retransmissions. Its next keyframe came after 6 s.
The node ignores a subscriber's keyframe requests while its stream has a backlog, and a backlog of 1 s takes over 10 s to drain (`TestKnownIssueBacklogSuppressesKeyframeRequestsForOverFiveSeconds`).
That is the likely cause. In the other, the tutor's 360p keyframe replaced the backlog but never arrived whole. Frames completed out of order, as after losses, and fell 8 s behind until the link recovered after 15 s.
A failure before the fix looked the same. We did not find out why losses continue under the limit. One untested guess is that the estimator counts lost retransmissions as delivered bytes, and so overestimates the capacity.
Accepting the keyframe requests would end the backlog, but lets a slow link cause keyframes for everyone. Lowering the allocation during a backlog would pause more video. We tried neither.

**Tests.** `TestKeyframeReplacesARecentBacklogThatTakesLongToSend` and `TestKeyframeReplacesAnOldBacklogBehindARetransmission`.
