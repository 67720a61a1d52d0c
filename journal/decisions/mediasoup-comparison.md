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

## Commit d33fc29 against 0.3.0

mediasoup was not run again. Both builds ran under one generator, in three alternating rounds of 8 s on an idle 32-core machine. The cells are CPU-seconds.

| Scenario, packets | Nodes, 0.3.0 | Nodes, d33fc29 | Store, 0.3.0 | Store, d33fc29 |
| --- | --- | --- | --- | --- |
| `comparison-steady`, 1,144,000 | 8.31, 7.49, 8.44 | 9.25, 8.85, 7.94 | 1.90, 1.80, 1.96 | 2.32, 2.31, 2.07 |
| `comparison-pairs`, 640,000 | 11.85, 11.36, 11.55 | 15.35, 13.68, 14.14 | 1.93, 2.01, 1.88 | 2.47, 2.45, 2.62 |

The pairs lose a fifth. With 30 pairs on two shared cores, the whole difference was in the standby, and went away with `NoAudioCopies`:

| CPU-seconds in 12 s, two runs | Owner | Standby |
| --- | --- | --- |
| 0.3.0 | 3.23, 3.52 | 0.67, 0.76 |
| 71dd1fe | 3.60, 3.11 | 1.69, 1.45 |
| The same without copies | 3.44, 3.80 | 0.75, 0.86 |

In the standby's profile, half of the added time is the poll of its sockets, and half the rooms' batches. Decryption is little of it. Each copy is a datagram and a batch of its own, so only fewer datagrams would help, as with silence suppression, which the generator lacks.
The store's added 0.05 cores were not profiled.

Twice the reference load (`reference-double`) was last run at 02e4f5f, on a host that withheld 30 to 34% of the CPU time. The two nodes used 6.3 to 6.4 cores and lost no packet, at a delay p99 of 87 to 133 ms.
Joins took 6 to 16 s at p99. One of the three runs withheld a ninth of its packets in pauses, and had one violation.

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
