# Mutes starve a forced deletion if the owner runs a57428b

**Found by** the independent tester of the admin fixes. It was a regression of [an earlier fix](late-close-forgets-mute.md).

**Symptom.** `rsfu room force-delete` failed with `retry` after 15 s while the room got a mute every second.

**Cause.** Each mute outdates the precondition. An upgraded owner [delays mutes](starved-admin-write.md) for the third attempt, but a57428b refuses that request.

**Attempt.** b06fdfa added a second checksum, of the lesson, the closure and the limits on tokens, which sufficed if the owner refused the request as unknown. The deletion then succeeded in 6 of 6 runs.
But a late one could forget a mute, and [erased a repeated ban](late-deletion-erases-repeated-ban.md). Lost data is worse than a refusal, so it was reverted.

**Still open.** It needs an upgrade in progress. `rsfu room close` works there, and ends the lesson that causes the mutes.

**Test.** `TestKnownIssueMutesStarveAForcedDeletionOnAnOwnerOfThePreviousRelease`.
