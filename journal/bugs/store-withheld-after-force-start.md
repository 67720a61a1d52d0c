# A withheld snapshot stopped the store for good once a machine's address was lost

Found by the independent tester of [the withheld snapshot](store-diverged-snapshot.md), in 2 of 2 runs. The absent member's replacement had another address. Nothing committed, even after `force-start`.

## Cause
The damaged leader waited for an answer at the old address, and changing that address takes a commit. The rule ignored that a forced start gives up the absent member's data.

## Fix
During a forced start, absent members need not answer. The saved exclusions would not do, because they outlast a member's return. A leader that has not caught up yet now also gives the withheld snapshot as its reason.

## Cost and limits
The forced start accepts the damage. A replacement at a new address does not end the wait by itself.

## Why a replacement must not end the wait
An empty member at the old address shows that the old disk is gone. One at a new address does not, and two histories give the leader the same answers:

1. The old machine is destroyed.
2. It is down or cut off, and its disk has the only result of a confirmed transaction that the leader's damage made it skip.

Counting the replacement releases the snapshot, and the two members that then commit remove the old one, which loses that change in the second history. `TestDamagedLeaderWithholdsItsSnapshotUntilAbsentMemberReturns` has such a change.
Replacing a member under an intact leader never loses data, so starting a replacement cannot count as the operator's consent to a loss. `force-start` is that consent, and warns of it.

## Test
`TestDamagedMemberIsTheOnlySourceOnlyIfAllOthersLackItsCommit`. `TestKnownIssueReplacementAtANewAddressDoesNotReleaseAWithheldSnapshot` shows the limit.
