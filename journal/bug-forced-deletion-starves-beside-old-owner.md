# Mutes starved a forced deletion if the owner ran a57428b

**Found by** the independent tester of the admin fixes. It was a regression of [an earlier fix](bug-late-close-forgets-mute.md).

**Symptom.** `rsfu room force-delete` failed with `retry` after 15 s while the room got a mute every second.

**Cause.** Each mute outdates the precondition. An upgraded owner [delays mutes](bug-starved-admin-write.md) for the third attempt, but a57428b refuses that request.

**Fix.** The precondition has a second checksum, of the lesson, the closure and the limits on tokens. It suffices if the owner refuses the request as unknown. Accepting any value then would let a late deletion end the next lesson.

**Cost.** While a57428b owns the room, an abandoned forced deletion can forget a later mute, or pass a ban and its unban. Frequent bans or grants still starve it there.

**Test.** `TestMuteOnAnOwnerOfThePreviousReleaseKeepsThePreconditionOfAForcedDeletion`.
