# A damaged snapshot replaced the last intact copy of a record

Found by the independent tester of [the previous fix](store-snapshot-deadlock.md), in 2 of 2 runs. The steps: pause one member for 5,600 entries, kill the second, invert a bit of a ban
on the leader, resume the first, commit 7,000 entries, and start the second. The room then answered `unreadable_room`.

## Cause
A snapshot was accepted or refused as a whole, by a comparison of current databases. A member that is behind is in no comparison, so its intact records did not count.

## Options
| Option | Verdict |
| --- | --- |
| Refuse each damaged snapshot | The receiver stays behind for good, and its record never reaches the others. If it is needed for a majority, the store stops |
| Repair the running database from the retained one | etcd has by then built its index from the damaged keys, and applied entries to them |
| Repair the received file before etcd installs it | **Chosen.** It needs no leader and no peer, so it cannot deadlock |

## Fix
etcd stores each record under its revision, and never changes it. The receiver scans the received file, and replaces each damaged record with its own intact one of that revision.
That must have the same size, and the same key or checksum, because a receiver whose revision has diverged holds another record there. The comparison then repairs the others from the receiver.

A repair alone would hide evidence: a damaged key or generation changes the results of transactions, so the repaired copy may still be wrong. It is therefore marked until it is confirmed,
and yields to any different database that was never damaged.

## The mark was not enough
The independent tester of this fix put the bit into `rsfu/generation`, and lost all 11 confirmed bans in 2 of 2 runs. The sender had skipped transactions. The repaired copy served its lower revision,
the nodes declared the store lost, and its snapshot later replaced the intact member's database.

The receiver now repairs neither that record nor one whose revisions or version are damaged, so the copy stays recognizably damaged.
Refusing such a snapshot was tried first, and deadlocked in 3 of 3 runs: the returning intact member waits for a commit, which needs the receiver.

## Cost and limits
Such a record still reached a member that needed a snapshot, until the leader [withheld that](store-diverged-snapshot.md).
Each snapshot costs its receiver one more scan. If the receiver can repair only some of the records, the databases differ, and no member is ready until the remaining ones are deleted.
A member that erases its disk has no records to repair from. Its old database stays in `rsfu-replaced`.

## Tests
`TestDamagedSnapshotDoesNotReplaceTheLastIntactRecord` on processes, and those in `repair_test.go`.
