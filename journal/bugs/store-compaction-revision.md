# A damaged compaction revision was not repaired once a snapshot had copied it

A lead of the independent tester of the store, reproduced on processes by inverting one bit of etcd's `scheduledCompactRev`.

| Damaged member | Result |
| --- | --- |
| Kept running | The next compaction overwrote the value |
| Restarted beside two current members | They outvoted it, and it replaced its database |
| Led after a restart of all, and a second member needed its snapshot | No member was ready, because a copy [has no vote](store-copied-damage.md) |

## Cause
etcd raises its revision to that value whenever it opens a database, and the value has no checksum. After the first new write, nothing shows which revision is right.

## Fix
Before etcd opens a file, at a start or from a snapshot, the member lowers both compaction revisions to that of the last record. Every revision has a record, and etcd 3.7 keeps those of the compacted
revision, tombstones included (`keyIndex.doCompact`). A lower value than the last record's could hide an interrupted compaction from watchers.

An earlier plan counted the value as damage, and was dropped because a wrong verdict erases an intact disk. A wrong repair would only lower one member's revision, which the comparison detects.

## Cost
One more read-only opening of the file, which reads a few pages. A repaired member discards its history, so its watchers read all records again.

## Tests
`TestDamagedCompactionRevisionDoesNotRaiseTheRevisionAtStart` on a process, `TestDamagedCompactionRevisionOfSnapshotDoesNotRaiseTheRevision`, and `TestIntactCompactionRevisionIsNotRepaired`, which checks the assumption about etcd.
In the case of the last row, all members are now ready, and none erases its disk.
