# A failed Join left its restrictions on the tracks

**Found by** the independent tester of the Go SDK's fixes, by reading. It was reproduced only in a unit test.

**Symptom.** If a moderator's mute, a stopped layer or a rejection of the track preceded the failure of a `Join`, the track or layer sent nothing in the next session.

**Cause.** `releaseTracks` cleared only the track's session.

**Fix.** A failed `Join` and a rejected publish share `releaseTrack`, which resets everything but the user's mute.

**Cost.** None.

**Test.** `TestFailedJoinResetsItsTracks`.
