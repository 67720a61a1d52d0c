# Group commit, and what else limits the store

## Problem
The store must hold three times the peak: 11,200 commits and 1,800 lease renewals a second. With one transaction for each commit, every
commit pays for a gRPC call, a Raft entry and an apply. The commits come from 60 processes, 190 a second from each, so at a latency of 3 ms a
node has 0.6 in flight and there is nothing to group unless a policy makes commits wait.

Figures for 32 cores come from `bench/store`. The others come from a 2-core machine at a load average of 20 to 45, which inflates wall times.

## When to send a group
| Policy | Idle store | Saturated store |
| --- | --- | --- |
| No groups (the parent of 1b5c541) | No delay | Up to 6,000 proposals pending. etcd refuses writes once it is 5,000 entries behind in applying |
| Collect for a fixed time | Always delays. 5 ms collects one more commit | Groups do not grow. Not built |
| At most K groups in flight | No delay | At latency L a node sends at most K/L transactions a second, so groups grow to 190 L/K until the store keeps up |

K = 1 forms groups soonest, but a store that is slow without being busy (5 ms fsyncs) then makes most commits wait for the previous
group, which doubles the worst latency. K = 4 forms no groups below 21 ms. K = 2 was chosen by this arithmetic.

On 32 cores with TLS, before the tuning below, one run of 10 s each. Cells are commits and renewals a second, commit call p99, and mean group size:

| Policy | 13,000 offered | The same with 5 ms fsyncs and 2 ms between members | 41,800 offered |
| --- | --- | --- | --- |
| No groups | 11,886; 231 ms | 8,037; 1,180 ms | 12,115; 2,327 ms; 48,821 unknown outcomes |
| K = 1 | 12,922; 78 ms; 3.6 | 12,532; 156 ms; 8.2 | 22,754; 254 ms; 17.8 |
| K = 2 | 12,918; 91 ms; 2.7 | 12,328; 188 ms; 4.6 | 20,699; 324 ms; 8.3 |
| K = 4 | 12,911; 87 ms; 1.6 | 12,890; 123 ms; 2.1 | |

Grouping matters, and K does much less: K = 2 won no column, and single runs do not separate the three.

A group stops counting toward K after 50 ms, which is when the hedger may first resend it. Otherwise two groups that a frozen member
holds would block every room of the node. Renewals are not grouped: they must not queue, and their revision is their value.

## What etcd 3.7.4 requires
- `checkTxnRequest` gives a nested transaction the limit minus its parent's length, not minus its siblings' lengths. A full group uses 32 + 3 of 128.
- `checkIntervals` rejects two puts of one key in sibling transactions whatever their conditions, and `compareToPath` evaluates every nested
  condition before the first write. A room therefore appears once in a group, and a retry that meets its original goes in the next.
- Validation errors have the code InvalidArgument and precede the proposal, so such a group is split. Every other error is unknown for the whole group.
- One TLS port for HTTP and gRPC makes etcd serve gRPC through net/http, which it warns against. Members separate the two.

## Size: compaction had no slack
A commit writes two keys to etcd's database: its batch, and later a tombstone when a snapshot trims it. That is 24,000 keys a second.
Compaction deletes 1,000, commits with two fsyncs while it blocks writes, and sleeps for 10 ms. If it is slower than the writes, the database
grows to its 2 GiB quota and then refuses them.

A small program on etcd's mvcc package wrote 5 s of the load (39 MB) and compacted it, with no concurrent writes and with strace delaying each fsync.
Seconds to compact, which must stay below 5:

| Added to each fsync | 1,000 keys a batch (default) | 2,000 | 4,000 |
| --- | --- | --- | --- |
| 0 | 3.3 | | 2.4 |
| 5 ms | 5.0, 5.1, 4.5, 4.7 | 2.8, 2.8, 3.2 | 2.1, 1.8, 2.3, 2.6 |
| 10 ms | 6.2 | | 2.2 |
| 20 ms | 9.4 | | 3.2 |

CPU time was 0.45 to 0.83 s. At 5 ms the default's sleeps and delays alone add up to 2.4 s. Members now use 4,000. The cost is fewer but longer pauses of
writes: from these CPU times, up to 15 to 19 ms instead of 5 to 7, plus the two fsyncs.

## Growth with the node count
docs/store.md has the table of requests.
- **Leases** are outside the watched prefix. Watching them would deliver 36,000 events a second at 60 nodes.
- **Three terms are quadratic**: each node reads all leases once a second, and watches all node and owner records. With node records alone, the
  benchmark counted 36 watched records a second at 6 nodes and 369 at 20. By arithmetic the three total 19,200 records a second at 60 nodes
  during the hourly change of rooms, and 5.3 million at 1,000, where cells are needed. They add no Raft entries, so they were left.
- **Compaction** is elected: 2 small transactions a second at 60 nodes. With `rsfu store` the leader has compacted further already, so the request deletes nothing.
- **The read of all records** is not paged. 6,000 owner records are 1.2 MB and cost a member 27 ms of CPU, once for each start of a node. A watch that
  moves to another member continues from its revision. Paging would save no bytes, and would fail if a compaction passed between two pages.

Before tuning, on 32 cores, with the peak's load on each node (62 commits a second, one lease, each room replaced once a minute):

| Nodes | Cores of all members | Per 1,000 participants | Watched records/s | Commit call p99 |
| --- | --- | --- | --- | --- |
| 6 | 2.8 | 0.61 | 163 | 5.8 ms |
| 20 | 5.4 | 0.36 | 1,687 | 7.9 ms |
| 60 | 8.7 | 0.19 | 16,005 | 18 ms |
| 180 | 13.7 | saturated | 120,343 | 950 ms, at 9,908 of 12,960 a second |

180 nodes offer the same writes as 60 at three times the peak, which the store kept up with. The likely difference is the quadratic terms.

## The limit is etcd's apply goroutine
In the first measurement 13,000 a second had no slack. In a 90 s run the compaction at 60 s left a backlog of 10 s, renewal p99 was 803 ms, and the
database reached 457 MiB. One member used 6.6 cores and the others 1.5 to 2.3, because every node began with its first endpoint.

Two saturated runs (20,986 commits in 3,167 entries a second, and 10,109 in 12,173) fit 40 µs a commit plus 49 µs an entry on one goroutine. Grouping
removes only the second term, so the ceiling was near 25,000 commits a second. A profile of `txn.Txn` on groups of 8 agrees: 52 µs and 7.7 KB
allocated for each commit, of which the fence's three comparisons take 46%, the put 18% and the database commit 9%. Compaction adds 10 µs.

| Change | Reason |
| --- | --- |
| Nodes begin with a random member | The apply goroutine notifies the member's watchers and wakes its callers |
| GOGC 400 and huge pages | At 11,200 commits a second, applying alone allocates 86 MB a second, and it searches a large B-tree |
| 10 s of history instead of 30 | A smaller index, and a shorter compaction |
| 50 ms between compaction batches instead of 10 | At 10 ms, batches of 4,000 would block writes for two thirds of the time |
| A database commit every 500 ms instead of 100 | Its two fsyncs block writes: 10% of the time at 5 ms each |
| Not done: dropping the comparison of the previous batch | It is what refuses a gap in a log |

After these changes, on 32 cores, one run each:

| Run | Achieved a second | Commit call p50, p99 (ms) | Renewal p99, max (ms) | Group size | Cores: all members, busiest |
| --- | --- | --- | --- | --- | --- |
| 13,000 for 10 s, before | 12,918 | 39, 91 | 74, 122 | 2.7 | 10.4, 6.6 |
| 13,000 for 10 s | 12,986 | 9.2, 50 | 44, 84 | 1.3 | 10.5, 3.6 |
| The same with GOGC 100 | 12,976 | 9.9, 53 | 46, 75 | 1.3 | 11.6, 4.8 |
| The same with all nodes on the first member | 13,038 | 9.2, 49 | 42, 76 | 1.3 | 10.3, 7.1 |
| The same with K = 1 | 13,029 | 8.6, 48 | 35, 63 | 1.6 | 10.2, 3.9 |
| 41,800 for 10 s | 29,033 | 77, 385 | 393, 462 | 9.4 | 10.1, 3.4 |
| 4,320 for 25 s | 4,290 | 3.5, 16 | 18, 50 | 1.0 | 7.7, 2.7 |
| 13,000 for 60 s | 12,988 | 11, 217 | 236, 367 | 1.4 | 10.7, 4.0 |
| 13,000 for 65 s, 5 ms fsyncs, 2 ms between members | 12,884 | 69, 283 | 295, 385 | 3.9 | 7.6, 2.6 |

- **Two wrong guesses.** Neither garbage collection nor the one busy member explains the latency. GOGC 400 saves 9% of the CPU time for 165 MiB
  a member, and spreading the nodes halves the busiest member's cores. The gain in 10 s runs must come from huge pages, the commit interval or
  a difference between the two rounds' machines, which no run separates.
- **K = 1** was slightly better than 2 in all four comparisons. All were at or above three times the peak. K = 2 stays for the lightly loaded
  store with slow disks, where K = 1 was not measured.
- **The tail is four times longer in runs that include compactions.** The slowest renewal, 385 ms, is close to the lease timeout of 400 ms.
- **The database file** grew by 64, 64, 51, 12, 6 and 3 MiB in successive 10 s, to 200 MiB. The part in use was still growing, as small rooms filled
  their logs. No run was longer than 65 s.

## What failed
The 2-core machine could not run the benchmark at scale: 60 nodes with TLS and no commits completed 30 of 600 renewals a second, on members that
got 0.07 to 0.09 cores each. Profiling a member there gave 0.5 s of samples, hence the profile of the apply path alone.
