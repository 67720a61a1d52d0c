# Group commit, and what else limits the store

## Problem
The store must hold three times the peak: 11,200 commits and 1,800 lease renewals a second. With one transaction for each commit, every
commit pays for a gRPC call, a Raft entry and an apply. The commits come from 60 processes, 190 a second from each, so at a latency of 3 ms a
node has 0.6 in flight and there is nothing to group unless a policy makes commits wait.

Everything here was measured on a 2-core machine at a load average of 20 to 45, unless it says otherwise. CPU times are usable; wall times are inflated.

## When to send a group
| Policy | Idle store | Saturated store |
| --- | --- | --- |
| No groups (the parent of 1b5c541) | No delay | Up to 6,000 proposals pending. etcd refuses writes once it is 5,000 entries behind in applying |
| Collect for a fixed time | Always delays. 5 ms collects one more commit | Groups do not grow. Not built |
| At most K groups in flight | No delay | At latency L a node sends at most K/L transactions a second, so groups grow to 190 L/K until the store keeps up |

K = 1 forms groups soonest, but a store that is slow without being busy (5 ms fsyncs) then makes most commits wait for the previous
group, which doubles the worst latency. K = 4 forms no groups below 21 ms. K = 2 was chosen by this arithmetic.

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
writes: from these CPU times, up to 15 to 19 ms instead of 5 to 7, plus the two fsyncs. At 7.8 MB a second, 60 to 75 s of history should level off at 470 to 590 MB.

## Growth with the node count
docs/store.md has the table of requests.
- **Leases** are outside the watched prefix. Watching them would deliver 36,000 events a second at 60 nodes.
- **Three terms are quadratic**: each node reads all leases once a second, and watches all node and owner records. With node records alone, the
  benchmark counted 36 watched records a second at 6 nodes and 369 at 20. By arithmetic the three total 19,200 records a second at 60 nodes
  during the hourly change of rooms, and 5.3 million at 1,000, where cells are needed. They add no Raft entries, so they were left.
- **Compaction** is elected: 2 small transactions a second at 60 nodes. With `rsfu store` the leader compacts too, so live keys are scanned twice in 30 s.
- **The read of all records** is not paged. 6,000 owner records are 1.2 MB and cost a member 27 ms of CPU, once for each start of a node. A watch that
  moves to another member continues from its revision. Paging would save no bytes, and would fail if a compaction passed between two pages.
- **Every node starts with its first endpoint**, so one member serves all of them until it is slow. In three small runs it used 1.2 to 2.9 times the CPU of the others.

## What failed
The loaded machine cannot run the benchmark. 60 nodes with TLS and no commits completed 30 of 600 renewals a second, on members that
got 0.07 to 0.09 cores each. Throughput, latency, the choice of K and the size over minutes need the 32-core machine.
