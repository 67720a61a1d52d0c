# A delayed packet after a suspension shifts an audio track's timestamps (open)

**Found by** the independent tester of the recorded histories.

**Symptom.** A Go publisher and its subscriber were suspended for 12 or 28 s, and an audio packet that was written before left afterward. That track's timestamps then led the publisher's other tracks by the length of the suspension.
It hit 5 tracks in 4 runs, and none in one run without the harness's send delay. Playback in a browser was not measured.

**Cause, from the code.** The downlink restarts when the subscriber returns, and `Sender.startSegment` judges the publisher's clock by the first packet alone. The delayed one looks like a stopped clock, so the pause is added. The next packet's jump is not checked.

**Options, not tried.** The sender could keep the previous offset for a short time, and restore it if a following packet fits it.

**Test.** `TestKnownIssueDelayedPacketAfterASuspensionShiftsTheTimestamps` shows the decision for the first packet.
