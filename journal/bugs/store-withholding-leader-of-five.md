# A damaged leader of five kept leading beside an intact, current member

Found by the independent tester of [the withheld snapshot](store-diverged-snapshot.md), in 2 of 2 runs. With two members down and one lagging, nothing committed until the leader was restarted.

## Cause
Only a comparison moved the leadership, and that needs three current members. With three members, a second current one is already a majority, which hid the gap.

## Fix
Without a comparison, the leader transfers its leadership to a running voter that has its commit index and withholds no snapshot. That member checks its own database before it sends one.

## Cost
One election.

## Test
`TestDamagedLeaderOfFiveTransfersLeadershipWithoutAComparison` on processes. `TestDamagedLeaderYieldsToARunningVoterThatHasItsCommit` covers the choice of the member.
