# A damaged compaction revision is not repaired once a snapshot has copied it

A lead of the independent tester of the store, reproduced on processes by inverting one bit of etcd's `scheduledCompactRev`. It is open.

etcd raises its revision to that value when it starts, and the value has no checksum.

| Damaged member | Result |
| --- | --- |
| Keeps running | The next compaction overwrites the value |
| Restarts beside two current members | They outvote it, and it replaces its database |
| Leads after a restart of all, and a second member needs its snapshot | No member is ready. Those two keep serving, and the intact one does not. The confirmed ban stayed readable |

In the last case a copy has no vote, so [nothing decides](bug-store-copied-damage.md), and an operator must choose the database to keep.
A member could count a compaction revision above its highest record as damage. That was not built: it depends on etcd keeping the tombstone of a compacted revision, and a wrong verdict erases an intact disk.

The test is `TestKnownIssueCopiedCompactionRevisionIsNotRepaired`.
