# A static screen kept its old slide after a quick resubscribe

**Found by** the independent tester of the clients.

**Symptom.** A slide arrived between a Go subscriber's unsubscribe and the outcome of its subscribe. The subscriber kept the previous slide, in 8 of 8 rooms.

**Cause.** Both changes were saved together, so the node kept the downlink. The SDK dropped the slide, and requested a keyframe only at the next packet, which a static screen does not send.

**Options.** A request at the drop would repeat for as long as the track stays filtered, because each keyframe is dropped too.

**Fix.** After each step of the session, the SDK requests a keyframe of every video that lacks one and is no longer filtered. That also covers the roster's filter of a standby's packets.

**Cost.** One more lock for each step.

**Test.** `TestFrameThatAnUnsubscribeDroppedIsRequestedWithoutANextPacket`.
