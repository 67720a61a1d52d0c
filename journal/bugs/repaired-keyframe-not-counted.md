# The load test missed a simulcast keyframe that a retransmission completed

**Found by** the independent tester of the video fixes, together with [a real pause](pause-after-a-lossy-switch.md) that fails the same check.

**Symptom.** With 10% loss, check 3 reported no usable video after a switch to a link of 20 Mbit/s, for 5 s or until the run ended. The video was not paused.

**Cause.** The fault was in the load generator. When a subscriber moves up a layer, it often has that frame from the smaller layer already, and a history has each frame once.
`FrameAssembler` therefore marked the next frame as the keyframe, but only if the real one was complete by then. If a retransmission completed it later, the history had a change of height without a keyframe, and the checker waited for another one.
A build that logged keyframes showed such a late completion in all three failures whose traces we read. We first suspected the publisher, because violations came in pairs. A pair is one stream, reported for the subscriber's switch and for the publisher's.

**Fix.** The first frame that is decodable from the unreported keyframe counts as one. The keyframe and every frame after it must be complete in that layer, so a missing packet still fails the check.

We ran the scenario of the other bug five times with each build, on 32 cores at a load average of about 100. The generator fell behind in seven of the ten runs.
Streams that failed check 3 without a pause fell from 6 to 0. Those with a pause were 8 before and 21 after, of which 16 were in two runs in which the generator fell behind. The change does not touch the node or the SDK.

**Cost.** None for a node or a client. Earlier figures for frozen simulcast video on lossy links may be too high.

**Test.** `TestAssemblerCountsARepairedKeyframeOnceAllLaterFramesAreComplete`.
