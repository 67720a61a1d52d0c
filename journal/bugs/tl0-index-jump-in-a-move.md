# The TL0 index was off by one after a move

**Found by** the developer of the Go SDK, in random runs with overlapping moves and a strict VP8 checker.

**Symptom.** At a Go subscriber, the keyframe of a simulcast camera after a move had the next picture id, but a TL0 index that was off by one: 4 times in 446 episodes. No frame was missing.

**Cause.** If the picture ids of two sources agreed, `RewritePacket` kept the previous source's whole shift, although their TL0 indexes may differ.

**Options.** The computed TL0 shift is right only if the first packet is of the base temporal layer, and no frame is skipped.

**Fix.** Under those conditions, the splicer uses the computed shift.

**Cost.** None known.

**What remains.** If the picture id [appears to skip frames](pause-taken-for-late-frames.md), the TL0 index skips with it.
The same runs also lacked two camera frames before a keyframe, and another had a jump of the picture id by 48. [Quick returns](quick-return-loses-a-frame.md) and [their held packets](held-packets-outlast-a-return.md) reproduce both symptoms; the original runs were not traced.

**Test.** `TestTL0IndexContinuesIfOnlyThePictureIDsAgree`.
