# A diverged member looked intact once its damaged record was overwritten

Found by a review of [the withheld snapshot](store-diverged-snapshot.md). With one member absent, a member that a comparison has found corrupt cannot be replaced yet. A deletion or a write of its damaged record then removed
the only evidence, while the transactions that it had skipped stayed missing. Its snapshot passed the check, and no rule chose between it and the intact member.

## Fix
A member that has damaged records and loses a comparison gives itself the durable mark of a repaired copy. It then withholds its snapshot, and yields to a database that was never damaged, until it is confirmed.

## Cost
Until the third member returns, it has no vote and withholds its snapshot, even if the damage was harmless.

## What stays open
Damage that no scan has seen leaves no evidence: the record was overwritten first. A snapshot copies such a database. If the intact member is current,
no member is ready until an operator chooses. If it needs a snapshot too, it loses its data. Two databases without evidence are symmetric, so only refusing every snapshot while a member is absent could prevent that, and then three members would not tolerate one failure.

## Tests
`TestDivergedMemberStillYieldsAfterItsDamagedRecordIsDeleted` on processes, and `TestKnownIssueDivergenceWithoutADamagedRecordSpreadsBySnapshot`.
