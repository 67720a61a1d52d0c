# A browser's video leads its audio after a move to a faster path (open)

**Found by** the independent tester of the Go SDK's fixes. It is what remains of [the accumulating lead](video-gains-at-each-faster-path.md).

**Symptom.** After a planned move to a path that is 130 ms faster, the video's timestamps at a Go subscriber lead the audio's by 90 ms, until later moves subtract that. With a Firefox publisher and equal delays, the video also gained about 100 ms in 10 moves, and 179 to 191 ms with unequal delays. That is older, its cause is not established, and no test shows it.

**Cause.** Audio gets its new timestamp offset by arrival. Video waits for the previous node's late frames, and its keyframe must follow their timestamps.

**Options.** Dropping the late frames loses data. Shortening the following frame intervals would need an offset for each frame, also for retransmissions. Neither was tried.

**Test.** `TestKnownIssueVideoOfAnotherClockLeadsAfterAMoveToAFasterPath`.
