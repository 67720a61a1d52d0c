# A damaged key of a tombstone is copied (open)

**Found by** the independent tester of the store's damage checks. bbc96e9 has it too.

**Symptom.** One bit of the key in a leader's tombstone was inverted, and a member needed a snapshot while the third was down. The deleted key existed again in the receiver, as etcd's client showed for filler keys.
When the third member returned, only the leader was ready. All were ready within 23 s, after the next compaction. With `--history-retention 1h`, which [now takes effect](bug-nodes-ignore-history-retention.md), two were still not ready after 115 s. No ban was lost.

**Cause.** Checksums are part of a record's value, and etcd writes a tombstone without one.

**Options, not tried.** The scan could require that each tombstone follows a live record of its key. It would have to hold every key, and a compaction can leave a tombstone without that record.

**Test.** `TestKnownIssueDamagedKeyOfATombstoneIsNotDetected`.
