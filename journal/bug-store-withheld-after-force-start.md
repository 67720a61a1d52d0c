# A withheld snapshot stopped the store for good once a machine's address was lost

Found by the independent tester of [the withheld snapshot](bug-store-diverged-snapshot.md), in 2 of 2 runs. The absent member's replacement had another address. Nothing committed, even after `force-start`.

## Cause
The damaged leader waited for an answer at the old address, and changing that address takes a commit. The rule ignored that a forced start gives up the absent member's data.

## Fix
During a forced start, absent members need not answer. The saved exclusions would not do, because they outlast a member's return. A leader that has not caught up yet now also gives the withheld snapshot as its reason.

## Cost and limits
The forced start accepts the damage. A replacement at a new address does not end the wait by itself.

## Test
`TestDamagedMemberIsTheOnlySourceOnlyIfAllOthersLackItsCommit`. `TestKnownIssueReplacementAtANewAddressDoesNotReleaseAWithheldSnapshot` shows the limit.
