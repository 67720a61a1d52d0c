# A move to a faster path dropped late frames that had another RTP clock

**Found by** the independent tester of the SDK fixes, by reading. It was a regression of the fix for [interleaved layers](interleaved-layers-in-move.md).

**Symptom.** A Go subscriber lost a video's last frames from the previous node, if the publisher was a browser or the path delays differed by over 250 ms.

**Cause.** Each link of a browser has its own timestamps. The next node's keyframe therefore did not wait, and got a timestamp by its arrival. The previous node's late frames lay beyond that, and were dropped as superseded.

**Options.** Undoing the drop would deliver those frames after the keyframe, where they corrupt the picture.

**Fix.** If two sources' timestamps are not comparable, the next node's video waits until the previous node has begun no frame for three frame intervals, or for 250 ms.

**Cost.** In such a move the picture can pause for that long. A frame that is later still is dropped. Frames that a publisher sends on both links are delivered twice. The video's timestamps [lead the audio's](video-lead-after-a-faster-path.md) afterward.

**Test.** `TestPlannedMoveToAFasterPathKeepsTheLateFrames`.
