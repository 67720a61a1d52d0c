# A sweep hid a restored store from a running node

**Found by** the independent tester of operations.

**Symptom.** All three members were restored to a backup from 5 s before a ban. Two nodes restarted, and the third kept running but did not reach the store for 20 s.
It then became ready with no loss. No `store.lost` was sent, and the banned user joined with the old token, in 4 of 4 runs.

**Cause.** The other nodes' renewals had raised the revision past the survivor's, so only its lease showed the rollback. Their sweep had removed that lease,
and a missing lease is also what an ordinary partition leaves.

**Options.**

| Option | Objection |
| --- | --- |
| Treat a missing lease as a loss | A partition and a reconnection would end every session |
| A removal leaves the lease's last revision behind | The previous release removes without that, and a lease that is newer than the backup is never removed |
| One lasting key for each incarnation | It needs a cleanup, after which a missing key is ambiguous again |
| A fixed set of keys that are never deleted | Chosen |

**Fix.** Each renewal also writes one of 65,536 counter keys, selected by a hash of the incarnation, and requires that the key's `version` is at least the one that
the node last saw. In one history a version never falls, so no sweep, partition or shared key can cause a false loss. A version also does not depend on the revision of
the member that reported it. The verdict needs a majority of the members and a new connection, like the lease's.

It now compares the key's revision, [whose damage a member detects](renewal-counter-version.md), and needs no read.

**Cost.** A second empty put and a read in each renewal's transaction. Each start of a node leaves at most one 18-byte key, up to 65,536.

**Limit.** Another incarnation with the same hash can raise the counter again. The lease is still compared, so a miss needs both that collision and a removed lease, on every surviving node.

**Test.** `TestRemovedNodeDistinguishesARollbackFromARestart`. The tester's case now gives `store.lost` and `invalid_token`, with a partition and with a pause.
