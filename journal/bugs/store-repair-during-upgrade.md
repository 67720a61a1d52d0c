# A damaged store member was not repaired during a rolling upgrade

Found by the independent tester of the store's fixes. Two members of three were upgraded, and one of them had an inverted bit in a record.
It stayed at `store databases differ` for the 60 s observed, although all three ran.

A corrupt member stops only if a majority runs without it. It counted the reports of the comparison, and members of the previous release send none.
It now also counts those members as running. They still have no vote, because [a digest can deadlock them](store-digest-deadlock.md).

Such a member may not have caught up, so the stop can cost the store its majority until it has. The disk is erased only after a leader has committed without it.

The test is `TestMemberOfPreviousReleaseCountsTowardRunningMajority`.
