# A planned move took an earlier pause for late frames

**Found by** the independent tester of the clients.

**Symptoms.** If a camera had been muted or hidden for 0.8 s, a later move made its picture id jump by about 22, and held it for 250 ms in the Go SDK.
A track that was unsubscribed or hidden during a move was held for 250 ms when it resumed.

**Causes.** A node closes the picture ids of its own pauses, and the splicer took any difference of up to 32 between two nodes for undelivered frames.
Only a mute marked a timestamp gap as a pause.

**Options.** Not waiting for any node that has been silent would reorder the frames of a screen with a low frame rate.

**Fix.** A picture id counts as skipped only if the timestamps leave 8 ms for each frame. An unsubscribe and `Hidden` mark the gap too.

**Cost.** Above 125 frames a second, late frames can repeat picture ids.

**Limit.** An earlier pause of up to four frames at 25 a second still looks like late frames, and so does a pause for lack of bandwidth.

**Tests.** `TestPictureIDSkipsOnlyAsManyFramesAsTheTimestampsAllow`, and the cases of pauses in `TestPlannedMoveDeliversFramesInOrder`.
`TestKnownIssueShortEarlierPauseDelaysAPlannedMove` shows the limit.
