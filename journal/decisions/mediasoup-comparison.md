# The comparison with mediasoup, and the fixed costs

## Method

`bench/livekit` drives mediasoup 3.41.1 with the load tool's scenarios and packet generator. Its worker was built from unmodified source with GCC 12 at `-O3 -DNDEBUG`, with its pinned libsrtp, and linked dynamically to OpenSSL 3.5.9.
rsfu is the replica design, before its last tuning. Three alternating rounds of 8 s on one 32-core virtual machine; median and range.

| | rsfu | mediasoup | Ratio | Target |
| --- | --- | --- | --- | --- |
| `comparison-steady`, 4 workers: thousand packets per CPU-second, nodes | 104.9 (103.5 to 107.9) | 49.7 (45.4 to 49.9) | 2.11× | |
| With the store | 85.5 (84.6 to 87.9) | | **1.72×** | 2.5× |
| MiB with the store | 307 | 389 | | 260 |
| Delay p50; p99, ms | 4.2; 7.7 | 1.8; 15.4 | | |
| `comparison-pairs`, 5 workers: nodes | 42.7 (41.5 to 43.0) | 24.7 (24.6 to 25.2) | 1.73× | |
| With the store | 36.6 (35.5 to 36.8) | | **1.48×** | 2× |
| MiB with the store | 394 | 781 | | |
| Delay p50; p99, ms | 4.0; 9.1 | 0.3; 2.2 | | |

Every target is missed. No packet was lost. One round of mediasoup on `comparison-steady` had a delay p99 of 1,163 ms. With 3 workers it was unhealthy on both loads (p99 176 ms; 12% loss).
4 workers were not tried on the pairs, and might cost mediasoup less. Both servers were about 40% slower than on the host of the first comparison, which gave 1.9× and 1.4× for the release. The release was not run here.

## Fixed costs

`small-cluster` has 3 nodes, 3 store members and 44 participants. It used 0.48 cores in the nodes and about 0.43 in the store, against a target of 0.3 in all. Eight clusters ran at once, which may raise both.
Commit 2f04c5d, without replicas, used 0.51 and 0.48.

In the nodes' profile, sending media is 24%, the dispatcher's sleep 14%, its poll of the sockets 9% and Go's scheduler 16%.

| Variant | The three nodes, CPU-s in 15 s | Delay p50; p99, ms |
| --- | --- | --- |
| Read the sockets every 2.5 ms, as built | 7.4, 7.0 | 3.2; 9.0 and 8.7 |
| Every 5 ms | 6.1, 6.3 | 3.7; 9.2 and 8.4 |
| Every 10 ms | 5.6 | 6.3; 13.4 |
| Every 2.5 ms, on a Go timer | 12.6, 12.3 | 3.6; 10.0 and 9.2 |
| [No heartbeats](failure-detection.md#cost) | 6.7, 6.3 | 3.3; 9.3 and 8.6 |

None was adopted. Reading every 5 ms at low packet rates would save 0.07 cores, and needs a rule for when, tested at high rates. The store alone exceeds the target, and was not profiled.
Its steady work is 30 lease renewals a second, whose rate the previous release relies on.
