# A move hid a long loss of video

**Found by** the independent tester of the clients.

**Symptom.** A Go subscriber received no UDP for 2 s, in which the room's owner crashed. An interframe then followed the last frame from before with the next sequence number, so a decoder could not see that its reference was missing.

**Cause.** A stream can start at any sequence number, so the splicer takes a first number above 32 for a start and not for a loss. It did so even if that packet was no keyframe, with which every video starts.

**Options.** Dropping the video until a keyframe would hide the loss too. The number of lost packets is unknown.

**Fix.** One sequence number stays unused before such a packet.

**Cost.** None. The gap does not tell how many packets were lost. Audio has no keyframes, so only its timestamps show such an outage, as at any crash.

**Test.** `TestLostStartOfTheNextNodesVideoLeavesAGap`.
