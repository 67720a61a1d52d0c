# The TL0 index can be off by one after a move (open)

**Found by** a fixer of the Go SDK, in random runs with overlapping moves and a strict VP8 checker.

**Symptom.** At a Go subscriber, the keyframe of a simulcast camera after a move had the next picture id, but a TL0 index that was off by one: 4 times in 446 episodes. No frame was missing.

**Cause.** If the picture ids of two sources agree, `RewritePacket` keeps the previous source's whole shift, although their TL0 indexes may differ. This was read, and fits the traces.

**Options.** Using the computed TL0 shift is right only if the first packet is of the base temporal layer, so it needs that condition. It was not tried.

**Unexplained.** The same runs had 20 picture id steps of 2 at a keyframe, most of them on a static screen. In 2, a camera frame was absent before a keyframe of the same node. The frame may have gone to a node that the room left at once. No test shows this.

**Test.** `TestKnownIssueTL0IndexJumpsIfOnlyThePictureIDsAgree`.
