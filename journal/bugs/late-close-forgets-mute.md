# An abandoned close or forced deletion forgot a later mute

**Found by** the author of the change that caused it, who had documented it as a cost.

**Symptom.** A delayed close with a precondition arrived after a confirmed mute. It forgot the mute, so the student's next track started unmuted.

**Cause.** Mutes had been exempted from superseding other commands, because ten a second starved a distant sender's close.

**Options.** A close could keep the mutes that follow its revision. But those have already reported a session that the close would have ended, and a forced deletion can keep nothing.

**Fix.** A mute supersedes a close again, and outdates a forced deletion's precondition. [A reservation](starved-admin-write.md) prevents the starvation.

**Cost.** Beside frequent mutes, a close takes up to three round trips with a precondition.

**Tests.** `TestMuteSupersedesOnlyMutesAndCloses`, and `mute` in `TestPreconditionOfAForcedDeletionHoldsUntilACommandOrTheNextLesson`. They replace two tests that required the bug.
`TestAbandonedCommandDoesNotUndoALaterOne` has both commands on real nodes.
