# A damaged compaction revision stopped the store for good

A lead of a review of [the repair of that revision](store-compaction-revision.md), reproduced on processes.

## Symptom
One bit of the leader's `scheduledCompactRev` was inverted, a second member needed its snapshot, and the third had an empty disk. The leader logged
`store member withholds its snapshot` with `required revision has been compacted`, and no member became ready.

## Cause
The scan that precedes a snapshot took the value in the file for a compaction beyond its revision. Only the next compaction overwrites that value, and it needs a commit, which needed the snapshot.
A damaged separator in the same value made etcd panic in the member that opened the file.

## Fix
The scan fails only if etcd's revision in memory confirms the compaction. It reads that after its transaction, because a defragmentation holds the lock and waits for the transaction.
Using only the revision in memory would fail every scan during which a compaction begins. The receiver already lowers the value, and now also replaces a malformed one.

## Cost
A scan of a compacted revision runs to its end before it fails.

## Tests
`TestDamagedCompactionRevisionDoesNotWithholdTheSnapshot` on processes, and `TestMalformedCompactionRevisionOfSnapshotIsRepaired`.
