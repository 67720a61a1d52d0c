# The wait of a planned move shifted a track's timestamps

**Found by** the independent tester of the SDK fixes.

**Symptom.** After a short mute and a move, one frame interval of 40 ms had a timestamp step of 290 to 420 ms at a Go subscriber. The room's return then lost 3 frames.

**Cause.** The splicer got the time of a held packet's release. It took the 250 ms of an expired wait for a difference in RTP clocks, and gave the node a new timestamp offset. At the return, the two offsets made [late frames look superseded](late-frames-of-another-clock.md).

**Fix.** The splicer gets the time of the packet's arrival.

**Cost.** None known. A [short earlier pause](pause-taken-for-late-frames.md) still causes the wait.

**Test.** `TestExpiredWaitKeepsTheTimestamps`.
