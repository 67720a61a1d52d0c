# The Go SDK waited for an owner that had crashed

**Found by** the developer of the relocations, while measuring crashes. It was a regression of [the wait for late frames](stale-backlog.md#late-frames-of-a-planned-move).

**Symptom.** If the owner crashed during a relocation attempt, a Go subscriber's media stopped for about 330 ms instead of 80.

**Cause.** An attempt announces a planned move. For 8 s after that, the SDK took the packets that the crash had lost for late ones, and waited 250 ms for them.

**Options.** Counting the 250 ms from the old node's last packet would still delay the stream, and would shorten the wait of a real move at a low frame rate.

**Fix.** Only a standby that suspects its owner has an activation with a number. From then until the next planned move, no packet waits.
With one client that had no media, the audio gap at a crash was 41 to 65 ms in three runs, and 293 to 369 ms in three without the fix.

**Cost.** If the suspicion is wrong, the owner's last frames can be out of order, as outside a planned move.

**Test.** The crash cases of `TestPlannedMoveDeliversFramesInOrder`.
