# Damage outside the checksums was copied by a snapshot

**Found by** the independent tester of the store's damage checks.

**Symptom.** One bit of the key in a leader's tombstone was inverted, and a member needed a snapshot while the third was down. The deleted key existed again in the receiver.
When the third member returned, only the leader was ready. All were ready within 23 s, after the next compaction. With `--history-retention 1h`, two were still not ready after 115 s. No ban was lost.

**Cause.** Checksums are part of a record's value. etcd writes a tombstone without one, and neither a revision nor the key of an empty value has one. The logs of 7e82ea8 and the idempotency receipts had none either.

## Deletions and revisions
| Option | Verdict |
| --- | --- |
| Replace deletions with writes of a marker | Every key would stay forever, and each compaction scans all keys |
| Require that each tombstone follows a record of its key | Built. The scan already holds a hash of every key. Alone, it misses a bit that turns one batch index into another existing one |
| Compare the file's keys, revisions and versions with etcd's index in memory | Built. A running member builds that index from the Raft log, so it is independent of the disk. Alone, it misses damage from before a restart |
| Repair the tombstone | Not built. Such a member is replaced, like any other whose damage cannot be repaired |

A compaction leaves tombstones without their records, so only those after its revision count. That revision must come from etcd's memory after the scan, because a cached read buffer can have an older one than the file.
The sender checks itself after the transfer, by when a compaction can have removed its damage. The receiver therefore checks the tombstones of the file too, and refuses it unless the sender has reported damage and is the only source.

The comparison with the index also finds a [raised revision](store-unordered-revision.md) that stays in order.

## Older records
After the finalization, the node that sweeps rewrites each log record that has no checksum, and keeps a cursor in the store.

- It reads the value from a majority. A value from one member would give that member's damage a valid checksum on all of them.
- The write makes a released room's expiry obsolete, which would keep its log forever. Rewriting the existing expiry keys was rejected, because an obsolete one would then delete a later lesson's bans. The write adds an expiry 48 hours ahead instead.
- Owner records are not rewritten, because their revision is the epoch. Those of 7e82ea8 end with the first claim.
- Doing all of it inside the request was rejected: it reads every stored room once, which can exceed the request's 15 s.

## Keys without data
Leases, renewal counters, versions and expiries had empty values, so after a restart nothing covered their keys. An expiry's key holds its time, and a wrong one deletes a room's bans early.
Their value is now the checksum of the key, which costs 5 bytes. No release reads these values, and the members of 22e1635 verify them like any record.

## What remains
A deletion whose key turns into another existing key, or whose revision changes and stays in order, on a member that restarts before its next scan. That file is one that a valid history could have produced:
etcd writes only the key and the revision of a tombstone, and rebuilds its index from them. No check of that member alone can refuse it, short of never deleting or of changing etcd. Likewise for [divergence without any damaged record](store-overwritten-damage.md), which no check of one member can find.

## Fail-stop instead of repair
Stopping every damaged member would delete the repair of snapshots and its marks, about 500 lines. It was not done here: members of 22e1635 still exchange those marks, and the store would need an operator whenever a second member is down. No new kind of damage is repaired.

**Tests.** `liveset_test.go`, `TestLeaderWithADamagedDeletionDoesNotSpreadItBySnapshot` on processes, and `oldrecords_test.go`.
