# The Go SDK lost a mute after a rejected publish

**Found by** the independent tester of the clients.

**Symptom.** A publish was rejected with `rate_limited`, the user muted the microphone, and the documented retry sent it. A muted track was sent too if an unmute was rejected together with its publish.

**Cause.** A rejection removes the track from the session, and `SetMuted` and the undoing of a rejected unmute looked for it only there.

**Options.** A `LocalTrack` method to mute would be a new API, and existing programs would still lose the mute.

**Fix.** `SetMuted` mutes the rejected track through a [weak reference](mute-of-a-track-in-no-session.md). At the rejection, pending unmutes are undone and pending mutes stay.

**Cost.** An unmute before the retry is rejected with `track_not_found` and has no effect, so it must follow the retry.

**Test.** `TestMuteOutlastsARejectedPublish`.
