# The Go SDK forwarded a mute on the wrong condition

**Found by** the independent tester of the Go SDK's fixes.

**Symptom.** A mute through a live lobby session during the next room's `Join` was lost. An ended session could mute the published track of another user in the same process, which was a regression of [an earlier fix](bug-mute-of-a-track-in-no-session.md).

**Cause.** A session forwarded a mute if and only if it had stopped. What matters is the state of the track.

**Options.** A session that mutes only the tracks that it was given loses the mute of a new microphone during `Join`, when the application has only the previous session. Identities do not tell users apart across rooms.

**Fix.** Any session's mute reaches a track until its `Join` returns or its `Publish` succeeds. After that, only its own session can mute it. The id has 80 random bits, so no other participant knows it before the publish is saved.

**Cost.** Once `Join` has returned, a mute through the previous session fails and has no effect.

**Tests.** `TestMuteThroughALiveSessionHoldsDuringTheNextJoin`, `TestMuteOfAnotherSessionsPublishedTrackHasNoEffect`.
