# A move prolongs a skew that is not yet corrected (open)

**Found by** the developers, in one run of Firefox 153, as a skew of 160 to 460 ms after a move.

**Symptom.** A publisher's audio was delayed by 400 ms, and a Firefox subscriber had corrected 240 ms of that when its room moved. The skew then stayed at 145 to 206 ms through two moves.
It began to fall 10 s after the second. In a run whose correction had finished before the moves, they left 90 to 115 ms.

**Cause.** The SDK [carries the delay](../decisions/audio-video-sync.md#a-move-discarded-the-delay) that the receiver has reached, and not the remaining skew. The browser's own delay starts anew on the next receiver, and apparently has no effect until it exceeds the carried one.

**A wrong reading.** The peak of 460 ms is not a skew. Our measurement assumes that video leaves the publisher at once. About 9 s after its link became active, the Firefox publisher sent video up to 660 ms late, as measured at its relay.
The subscriber's buffer then drained. During the three peaks that followed a move, its playout timestamps differed by at most 182 ms.

**Option, not built.** The SDK could add the difference of the two `estimatedPlayoutTimestamp` values. In those runs it swung between −190 and +342 ms while the publisher's queue rose and fell, and the SDK would carry such an error for up to 2 minutes.

**Test.** The last known-issue test of web/test/unit/playout-delay.test.js shows the SDK's part.
