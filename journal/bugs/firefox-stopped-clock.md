# A Firefox publisher lost its synchronization when its room returned to a node

**Found by** the independent tester of the SDKs. It was a regression of the [fix for doubled audio](firefox-double-audio.md).

**Symptom.** After planned moves from A to B and back, a Chromium listener delayed the wrong track by changing amounts, up to 900 ms.

**Cause.** In Firefox the idle link has no audio source, which stops its RTP clock. A log of the sender reports showed that their mapping stepped by the whole absence, 11 to 16 s.
The node corrects a stopped clock when a downlink starts a segment, as at an unmute, but a downlink kept its segment across an absence. The listener's receiver
on that link fitted one line through the reports from before and after.

| Option | Result |
| --- | --- |
| A disabled clone of the source on the idle link | Not built: it sends silence, which subscribers take for the link that the publisher uses |
| Replace a Firefox link once it has been used | Not built: a handshake after each move, and no standby meanwhile |
| Restart every audio downlink at an activation | Not built: a move's first packet could no longer be retransmitted |
| Correct a stopped clock after any silence | Not built: the backlog after a network stall looks the same |
| **Check the clock at the first packet after an activation** | Chosen |

**Fix.** When a replica activates, each downlink of a silent audio uplink starts a segment at its next packet, if the source's clock has stopped.
The forwarded mapping then stepped by 8 to 92 ms in three returns, on an overloaded machine. In a quieter run, the listener's two buffers stayed within 70 ms of each other.

**Cost.** If Firefox's first packet after a return is lost, it is not retransmitted.

**Limit.** The check needs an activation after 1 s of silence. It misses a quicker return, and a return to an owner whose activated standby failed before its claim.
The step is then as long as that absence.

**Test.** `TestAudioTimestampsCoverThePauseOfAReturningPublisher`. `TestKnownIssueQuickReturnKeepsAStoppedAudioClock` shows the limit.
