# A damaged snapshot was accepted while the absent member returned

Found by the author of [the withheld snapshot](store-diverged-snapshot.md), in one rerun of the tester's case. No release has it.

## Cause
The sender asked the others for their last entries, and read its commit index afterward. If an entry committed in between, every answer was below that index, so the sender took itself for the only source.

## Fix
The sender reads the commit index first. The case then accepted no damaged snapshot in 10 runs.

## Cost
None.

## Test
`TestSnapshotIsWithheldAlthoughAnEntryCommitsDuringItsCheck`, in which a fake peer has the damaged member commit an entry before it answers.
