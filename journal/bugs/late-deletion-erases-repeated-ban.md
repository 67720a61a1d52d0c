# A late forced deletion erased a repeated ban

**Found by** the independent tester of the operator's fixes. It was a regression of b06fdfa.

**Symptom.** The room's owner ran a57428b. A forced deletion was delayed, the backend banned a banned student again and got 200, and the deletion then erased that ban, in 2 of 2 runs.

**Cause.** The weaker checksum for such an owner covered the state of the bans, which a repetition does not change.

**Fix.** b06fdfa is reverted. Hashing each restriction's expiry would cover the repetition, but not a later mute.

**Cost.** [Mutes starve the deletion](forced-deletion-starves-beside-old-owner.md) again while a57428b owns the room.

**Test.** `TestLateForcedDeletionKeepsARepeatedBanOnAnOwnerOfThePreviousRelease`.
