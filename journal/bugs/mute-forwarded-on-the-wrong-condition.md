# The Go SDK forwarded a mute on the wrong condition

**Found by** the independent tester of the Go SDK's fixes.

**Symptom.** A mute through a live lobby session during the next room's `Join` was lost. An ended session could mute the published track of another user in the same process, which was a regression of [an earlier fix](mute-of-a-track-in-no-session.md).

**Cause.** A session forwarded a mute if and only if it had stopped, which does not tell whose track it is.

**Options.** A session that mutes only the tracks that it was given loses the mute of a new microphone during `Join`, when the application has only the previous session. Forwarding only until the track is published lost 2 of 207 mutes that were concurrent with `Join` on a loaded machine.

**Fix.** A mute reaches the track unless another identity has published it. A track is published once its `Join` returns or its `Publish` succeeds. Its id has 80 random bits, so no other participant knows it before the publish is saved.

**Cost.** Two sessions of one process with the same identity count as one user, even in different rooms. If a user's identity changes, a mute through the previous session has no effect once `Join` has returned.

**Tests.** `TestMuteThroughALiveSessionHoldsDuringTheNextJoin`, `TestMuteThroughTheUsersPreviousSessionReachesAPublishedTrack`, `TestMuteOfAnotherUsersPublishedTrackHasNoEffect`.
