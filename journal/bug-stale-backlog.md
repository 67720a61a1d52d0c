# A stalled owner's backlog corrupted the Go SDK's streams

**Found by** the independent tester of the clients.

**Symptom.** The owner was paused for 1 s, and the standby took over. When the owner woke, it forwarded its queue. `OnPacket` got those frames with the next
sequence numbers, and the video had wrong references from then on. Audio went back by 1 s.

**Cause.** The splicer numbered every packet that a replaced source delivered within 3 s, so that a planned move loses none. Nothing requested a keyframe afterward.

**Options.** Dropping every late packet loses the retransmissions of a planned move. Holding the new node's packets back delays every restore.

**Fix.** Outside a planned move, a late packet that is over 250 ms behind is dropped, with the rest of that source's backlog. After any late video packet that it does deliver, the SDK requests a keyframe.
The browser has a decoder for each link.

**Cost.** A move with a late frame takes one more keyframe. Until that arrives, a decoder that ignores timestamps has a wrong reference.

**Tests.** `TestBacklogOfAStalledNodeIsDropped`. `TestKnownIssueLateFrameOfAPlannedMoveIsOutOfOrder` shows what remains.
