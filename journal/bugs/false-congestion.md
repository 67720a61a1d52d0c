# Stalled processes were taken for congestion

**Found by** CI, and earlier by the independent tester of the browser SDK. On 2 cores, the browser's storm test failed check 8: a video of 20 kbit/s was paused 6 times in 4.4 s on loopback.
Beside 2 or 4 busy loops on those cores it failed 4 of 4 runs, mostly with frames missing on a lossless link.

## Causes
We logged every lowered limit in those runs: 10 to 26 per run, on links that lost nothing. The first guess, the overload shedder, did not act in any of them.

| Cause | Fix | Test |
| --- | --- | --- |
| Most limits came from the rule for a small buffer: 15 ms of delay with loss. A stall supplied the delay, and **the node invented the loss**. It repeats the end of a keyframe that feedback has not confirmed, and every retransmission counted as a lost packet | A repetition without a NACK does not count. The Go SDK's repetition at a switch had the same fault | `TestRepeatedLastPacketIsNotCountedAsLost` |
| Stalls delayed packets by 700 ms, and the allowance for them ended at 400 ms | It ends at 2 s, where the backlog detector takes over | `TestSlowRecoveryFromALongStallIsNoCongestion` |
| A packet's send time is the start of its batch, so batches that became slower looked like a growing queue | The node adds a slow batch's duration to the allowance | `TestNodeWhoseBatchesSlowDownDoesNotLimitItsSubscriber` |
| In 1 of 20 later runs, one second without enough CPU time made the shedder act, and the run took 22 s longer | The first recovery doubles its step and takes 5 s. A real overload overshoots once more | `TestShedderRecoversQuicklyUnlessTheOverloadReturns` |
| The Go SDK reported the time at which it read a packet. A client that falls behind gradually then looks exactly like a bottleneck | It reports the kernel's `SO_TIMESTAMP`. The load tool's emulated links use it too, so a stall no longer overflows their buffer | `TestSubscriberThatReadsLateIsNotLimited`, `TestArrivalTimePrecedesALateRead` |

The [flapping](video-flapping.md) under such a limit was a separate fault. The test had a race too: it started the load before the page had joined, and so could miss changes.
It now joins first, and no longer passes without any track.

Afterward the test passed 20 of 20 runs on 2 cores, 10 of 10 beside one busy loop and 10 of 10 beside two, without any limit.

An independent tester of this fix found two regressions:

- Probes used the larger allowance too, so after one stall they built a queue of 2 s on a limited link. Theirs now ends at 100 ms (`TestProbeAfterAStallDoesNotFloodALimitedLink`).
- The kernel's times hid a slow `OnPacket`, and audio came up to 3.7 s late. The SDK now adds the wait for its callbacks (`TestSubscriberWithASlowCallbackIsLimited`).
  The next tester showed 4.6 s with calls of 40 ms, of which only 14 ms counted. Repeated slow calls now count for up to 100 ms (`TestOnlyRepeatedSlowCallbacksCountInFull`).

## Cost
- After a long stall, a real queue without loss is detected later, until the larger allowance has decayed.
- A socket that `Config.Dial` wraps, TCP and Windows still use the time of the read.

## What remains
With a quarter of their rooms on 8 contended cores, `reference-crash` (seed 403) and `reference-pause` (seed 401) had 79 and 13 violations before the fix, and none after it.
Seed 402 had 10, while the load generator was starved. The backlog detector limited one subscriber, which then lost frames outside a pause, probably where a keyframe replaced the pacer's backlog.
`TestKnownIssueReceiverThatStaysSecondsBehindIsLimited` shows that limit.

## A receiver that is seconds behind
The backlog detector also limited a receiver that was catching up after a stall, if that took over a second. It now lets one alone that reports at least 1.5 times as many packets as are sent
(`TestReceiverThatCatchesUpAfterAStallIsNotLimited`). The cost is that such a backlog lasts up to 1.5 times as long as under the limit.

For a receiver that does not catch up, no fix is possible: whoever reads no faster than packets arrive must lose some, or stay behind. We considered ignoring late feedback whose arrival times show no queue.
Audio would then be late by as much as the socket's buffer holds, and be lost with the video when that overflows. The limit loses only video.
