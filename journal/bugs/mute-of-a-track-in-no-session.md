# The Go SDK lost a mute of a track that was in no session

**Found by** the independent tester of the SDK fixes, by reading.

**Symptom.** `Publish` failed on an ended session, the user muted the microphone, and the next session published it unmuted. A mute through the next session before its `Publish` was lost too, and so was one through the ended session during the next `Join`.

**Cause.** `SetMuted` takes a track id, and found only the session's own tracks and those whose publish it had rejected.

**Options.** Remembering each muted id in the session would not reach the next session.

**Fix.** The process keeps a weak reference to each `LocalTrack`, through which `SetMuted` mutes one that is in no session. A session passes a mute on to the one that has the track, [unless another identity has published it](mute-forwarded-on-the-wrong-condition.md).

**Cost.** One map entry for each `LocalTrack`, until it is garbage collected. An unmute before the publish still has no effect.

**Tests.** `TestMuteAppliesToATrackOutsideTheSession`, `TestMuteOfAnotherUsersPublishedTrackHasNoEffect`.
