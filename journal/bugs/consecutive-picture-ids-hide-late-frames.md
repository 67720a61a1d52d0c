# Consecutive picture ids hid late frames in a planned move

**Found by** the independent tester of the SDK fixes.

**Symptom.** At a Go subscriber, frames that were at most 130 ms late followed the next node's keyframe. It took a simulcast camera, or a short mute before an earlier move.

**Cause.** The next node did not wait if its first picture id followed the previous node's last. Two nodes can number frames differently, by just as many as are late.

**Fix.** If the timestamps skip a frame, the next node also waits until the previous one has been silent for three frame intervals.

**Cost.** A move that coincides with a frame that the encoder skipped can wait that long, or 250 ms if no other packet follows.

**Test.** The case "consecutive picture ids wait while the previous node delivers" of `TestPlannedMoveDeliversFramesInOrder`.
