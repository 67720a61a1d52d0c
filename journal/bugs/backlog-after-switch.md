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

**Tests.** `TestKeyframeReplacesARecentBacklogThatTakesLongToSend` and `TestKeyframeReplacesAnOldBacklogBehindARetransmission`.

## Losses that continued under the limit
In the remaining failures, a stream stayed seconds behind and kept losing packets, once for 15 s. A build that logged each window of feedback caught that state:

1. The first estimate after the switch was 2,071 kbit/s on a link of 1,500. It came from six packets, to which lost retransmissions probably added bytes.
2. The link's queue was already full when the new estimator saw its first packet. The base delay included it, so the detector saw a queue of only 10 ms.
3. The detector therefore learned the steady loss of 18% as random, just below the 20% that count as congestion anyway. The limit stayed until the link changed.
4. Retransmissions filled the pacer with over 200 packets, and the node ignored the subscriber's keyframe requests because of that backlog.

**Fix.** If every window before a limit has lost packets, the next second is measured once, and can lower the limit. A backlog suppresses keyframe requests for at most 2 s after it began, or after the last packet of a keyframe.
A more exact first estimate alone would not do, because any error of over 3% keeps the queue full. Repeating the measurement would shrink the limit of a link with random loss without end.

| `video-class-switch`, seeds 701 to 704 | Longest restore time of each run, s | Missing audio in seeds 702 to 704, s per participant-hour |
| --- | --- | --- |
| Before | 15.0, 4.1, 2.0, 1.7 | 61, 46, 46 |
| After | 1.3, 2.2, 2.2, 2.1 | 75, 60, 62 |

The load average was 88 to 200, and highest in the first run. None of 8 runs of the scenario with the fix, and 4 of the copy with three switches, took over 3.9 s. The samples are small.

**Cost.** A limit that was right or too low can fall once more, by up to about a third, until the next probes. In the link model with 2 to 10% random loss, the mean number of playing cameras changed by -2% to +6%.
A subscriber with a lasting backlog can cause a keyframe for everyone about every 2 s. The higher missing audio in the table is unexplained: four further runs had a mean of 54 with the estimator's changes, and 51 without them.

**Tests.** `TestOverestimateOfALinkWhoseQueueWasAlwaysFullIsCorrected`, `TestRandomLossLowersALimitAtMostOnce` and `TestBacklogSuppressesKeyframeRequestsForTwoSecondsAfterAKeyframe`.
