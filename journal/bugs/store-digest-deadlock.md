# A digest request deadlocked a store member

Found by the independent tester of the store: in 1 of about 1,250 plain restarts of a follower, the leader stopped applying entries for good.

The digest called `KV().Commit()`, which takes the key store's exclusive lock. A write transaction held that lock for reading and waited for the watchers' lock.
A progress request held the watchers' lock and waited to read, behind `Commit`.

The scan now reads the write buffer too, so it needs no commit. It also takes no lock of etcd's while its transaction is open, because a defragmentation holds them
and waits for that transaction. This costs nothing. `TestSummaryDoesNotWaitForWriteTransaction` fails if the scan takes the exclusive lock.
