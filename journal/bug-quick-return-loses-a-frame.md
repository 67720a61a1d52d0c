# An immediate return over a slower path can lose a frame (open)

**Found by** the independent tester of the Go SDK's fixes, and measured again by their fixer.

**Symptom.** A Go publisher's room moved and returned at once, over paths that differed by 180 ms. A Go subscriber lost one frame and got others out of order, in 2 of 18 rooms, and in 4 of 18 under load with the race detector.
Before [the lead was subtracted](bug-video-gains-at-each-faster-path.md) it was 1 of 18, which is too few to compare. With paths that differed by 350 ms, the timestamps drifted by 0.4 to 2 s in 16 moves, as they did before these fixes.

**Cause.** Not established. No fix was tried, and no test shows it.
