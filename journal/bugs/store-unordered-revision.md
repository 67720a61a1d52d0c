# A revision that damage put out of order crashed the member that received the snapshot

**Found by** the independent tester of the store, in a check of [the earlier fix](store-snapshot-crashes-receiver.md).

**Symptom.** One bit in a high byte of a revision key of the leader's file was inverted, and a lagging member needed a snapshot. The receiver exited with `freepages: failed to get all reachable pages`, also at a restart,
and the other two stayed not ready, 3 of 3. With the sign bit inverted, the receiver survived, but no member was ready after 60 s.

**Cause.** The scan reads ranges of revisions, and a range ends at a key above it without returning that key. The leader therefore counted no damage. The receiver checked each key's form, while bbolt also checks their order.

| Option | Verdict |
| --- | --- |
| Scan with `UnsafeForEach` | Not built. It holds a lock that every read of etcd needs |
| Read all keys as one range | Not built. That takes 48 bytes for each record |
| Check the order in batches without an upper bound | Built. etcd appends its buffered revisions, which may repeat the file's, so each batch is checked only up to the first buffered record |
| Recognize that record by its revision alone | Wrong: it missed a key that damage had lowered to the first one |

**Fix.** Revisions that do not ascend count as one damaged record, so the leader transfers leadership and replaces its database. The receiver refuses such a snapshot.
All three members became ready in 10 of 10 runs with a damaged key. In 3,209 checks of an intact database during writes, compactions and defragmentations, none reported damage.

**Cost.** A second pass over the keys: 0.15 s of a scan of 1.2 s with 500,000 records, on a loaded machine.

**What this left,** until the scan [compared the file with etcd's index](store-damaged-tombstone.md). A damaged revision that stays in order may not be counted, such as a raised one of the last record, which is beyond the scan. The receiver installs that snapshot.
A check for keys above etcd's revision would race with writes, and could take an intact database for damaged, so it was not built.
The independent tester of this fix found that the scan misses a raised revision that ends a batch, 1 of 338 damaged keys in a sweep. The leader then keeps leading, and the receiver refuses its snapshot without a log line.
Starting each batch one key earlier was not tried. If the third member's disk is lost too, the other two refuse the only snapshot and stay not ready; they used to crash.
By reading, neither check sees the keys of bbolt's inner pages, whose order bbolt also verifies.

**Tests.** `TestUnorderedRevisionIsDamageAndItsSnapshotIsRefused` and `TestBufferedRevisionsThatRepeatTheFileAreNotUnordered`.
