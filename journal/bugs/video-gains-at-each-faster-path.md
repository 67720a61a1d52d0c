# A browser's video gained on its audio at each move to a faster path

**Found by** the independent tester of the Go SDK's fixes. It was a regression of the [wait for late frames](late-frames-of-another-clock.md).

**Symptom.** With path delays of 130, 0 and 60 ms, the video's timestamps at a Go subscriber were about 360 ms ahead of the audio's after 10 moves.

**Cause.** The held keyframe had arrived before the previous node's last frame. The splicer raised that negative step to one tick, and no later move undid the difference.

**Fix.** Each source keeps the difference with its timestamp offset, and the next new offset subtracts it.

**Cost.** The frame interval at the next move is shorter in the timestamps. At most 250 ms is carried, because a stalled node's backlog resembles a slower path; any excess stays. [The lead until the next move](video-lead-after-a-faster-path.md) is open.

**Test.** `TestMovesToFasterPathsDoNotAccumulateAVideoLead`.
