# Video stayed undecodable after an outage during a room's return

**Found by** the independent tester of the clients.

**Symptom.** A room returned to an earlier node during a network outage of 700 ms. A Go subscriber then got only interframes, without a gap in their numbers, in 9 of 16 rooms.

**Cause.** The splicer hides a gap of over 32 packets in a returning source, because another node has usually delivered that part. Its retransmissions then have no number, and are dropped.
The transport had received the retransmitted keyframe, so it requested none.

**Options.** Keeping the gap would repair it, but would show loss, and repeat frames, after every return that lost nothing. The first packet after the gap does not tell the two apart.

**Fix.** The SDK requests a keyframe whenever the splicer drops a packet of a video. After such a gap, the splicer also drops the interframes until that keyframe.

**Cost.** One more keyframe in that case. Only the timestamps show the outage.

**Test.** `TestRetransmittedKeyframeWithoutANumberIsRequestedAgain` and `TestReplacedNodeReturnsOnlyWithAKeyframe`.
