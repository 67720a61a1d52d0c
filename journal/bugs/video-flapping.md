# Video flapped under a limit, or never returned

**Found by** CI in the browser's storm test, by the scenario `video-class`, and by an independent review of the pacer's tests.

## Causes
A paused video resumed as soon as it had 20% of its own bitrate to spare, which the node tested every 100 ms.

- That margin is too small for a class. The sum of 39 measured bitrates varies by more than a fifth of one, so the last videos were paused and resumed under a constant limit.
  The documented backoff applied only to probes. `video-class` had 2,232 pauses and 9 violations with seed 1.
- It is too large for a small link. With a limit of 878 kbit/s, audio and one camera need 856, but 889 with the margin. The camera never returned.

## Fix
`layers.PauseBackoff` keeps a video paused for 2, 4 and then 8 s, and waives the margin for one that has fitted throughout 8 s.
A margin on the total bitrate would have made the second fault worse. One backoff per subscriber would not have stopped a screen and the cameras from displacing each other.

The backoff exposed a third fault. In `large-keyframes` and `screen-limited`, a screen of 2.5 Mbit/s was paused for 6 to 8 s on links of 5 Mbit/s. The keyframes for a few joiners, averaged over only 1 to 2 s,
raised its measured bitrate above the limit. They are now averaged over 6 s (`TestKeyframesForSeveralJoinersDoNotPauseAScreenThatFits`).

`video-class` then had no violation with 2 seeds, and neither had those two scenarios with 3 each.

An independent tester of this fix found that one video's backoff kept every later video paused, for up to 5.9 s on an almost idle link. It now only reserves its own bitrate, and lasts at most 4 s on such a link.

**Cost.** A video that was paused repeatedly returns up to 8 s later while its link is still limited.

**Tests.** `TestPausedVideoDoesNotResumeAtTheNextDipOfItsBitrate` and `internal/rtc/layers/backoff_test.go`. `TestQueueThatOutlastsTheHistoryIsDrained` again requires video at 1 Mbit/s,
and the link model now uses the node's allocation instead of a copy.
