# A copy of a repaired database ranked as never damaged

Found by the author of [the withheld snapshot](store-diverged-snapshot.md), and not shown on processes.
A repaired database can lack transactions, so it [yields to one that was never damaged](store-damaged-snapshot.md). A member that had installed its snapshot did not yield.

## Cause
The receiver set the repair mark only for its own repairs, and a repaired sender's snapshot needs none.

## Fix
The sender reports its mark in the answer to the check, and the receiver saves it.

## Cost
The answer has a new field. The receiver withholds its own snapshot as the sender does, until a comparison confirms its database.

## Test
`TestSnapshotInheritsTheRepairMarkOfItsSender`.
