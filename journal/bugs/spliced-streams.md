# A move damaged the Go SDK's continuous stream

**Found by** the independent testers of the Go SDK and of public bug reports. The late packet was [already recorded](../decisions/continuous-tracks.md).

**Symptoms.** After a publisher's timestamps had restarted, the next move advanced them by 30 minutes. A late packet of the old node could get a
sequence number inside the new node's first keyframe.

**Cause.** The splicer continued from the highest timestamp ever, and gave a late packet the next free number.

**Options.** Dropping the late packet would lose media in a planned move. Reserved numbers would look like loss.

**Fix.** The splicer continues from the timestamp of the newest packet. A late packet waits for the marker of the current frame.

**Cost.** It is delayed by the rest of that frame, and dropped if no frame ends within 3 s of the move. It is still out of order, which its timestamp shows.

**Tests.** `TestMoveContinuesTheTimestampsOfARestartedEncoder` and `TestLatePacketIsNumberedAfterTheNextNodesKeyframe`.
