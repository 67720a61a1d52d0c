# A planned move interleaved two simulcast layers in one track

**Found by** the independent tester of the clients.

**Symptom.** A Go publisher's encoder made the keyframes of its larger layers three frames after that of the smallest. In 14 of 18 moves, a Go subscriber got 720p interframes after a 180p keyframe.

**Cause.** Each layer moves at its own keyframe, so both nodes forwarded the track for some frames. The splicer took each packet of the old node beyond the new one's start for a return of the track.

**Options.** If the publisher stopped its other layers at the first move, their subscribers would lose frames.

**Fix.** A video returns to a node only with a keyframe. The splicer now drops an interframe that continues a replaced source without a gap. The SDK then requests a keyframe, in case that source is the right one.

**Cost.** Such a move takes more keyframes. A loss on the old link in those frames still looks like a return, and the picture is wrong until that keyframe.

**Test.** `TestReplacedNodeReturnsOnlyWithAKeyframe`.
