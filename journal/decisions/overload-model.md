# A model of 60 nodes in which work takes time

## Problem
22e1635 [collapsed at the peak](peak-with-media.md), and no test could show why. `internal/tools/sim` has 2 to 4 nodes, and its steps take no time.
The collapse needs both size and cost: lateness causes work, and that work causes more lateness. A run on real machines takes about 1,000 cores. [The manual](../../docs/overload-model.md) describes the model as it is.

## How to charge for work

| Option | Result |
| --- | --- |
| The thread's real CPU time for each step of an agent (fc20546) | It sees all work, and reproduced the collapse: 43,900 clients unserved. But every run differs, so a test cannot assert on it. It charged nothing for handshakes, calls or replicas |
| Allocations, coverage counters or hardware counters | Not built. The first two are global to the process, which rules out parallel nodes, and none is exact across runs or machines |
| Counters inside the agent | Not built. Whoever adds a loop would have to remember its counter, and the old code has none |
| **Counts of what enters and leaves a step** | Chosen. Deterministic, and the product does not change. It misses work that no input or effect shows |

22e1635 had such work: twice a second, its agent decoded all node records again. The model charged for that by a rule of its own, at 43 ns per byte, until the product stopped doing it. 2ee94d3 has that rule.
`-calibrate` guards against the next case, but only when someone runs it.

## Calibration
`-calibrate` measures each step's thread CPU time, and fits the cost per unit by non-negative least squares, with a step weighted by the inverse of its cost. The machine was a shared AMD EPYC, and the garbage collector was nearly off.

| Run | Agents: charged; measured | Replicas: charged; measured |
| --- | --- | --- |
| Guessed costs, 22e1635's state machines, `store-loss,zone-loss` at full size | 187; 115 s | 28; 35 s |
| The costs fitted there, 4538029, `store-stall-zone-loss,network-switch` at half size | 3.12; 2.97 s | 14.3; 13.6 s |

The second run's longest step of an agent was charged 3.4 ms and took 2.8. The totals hold, but single units do not: between the two fits, the cost of a peer byte rose fourfold and that of an effect halved, because the counts are correlated.
The 43 ns came from a benchmark of that scan. The first fit gave 19.5, probably because the model then charged the scan by the wall clock, and the agent's own clock advances by at most 250 ms per step.

The drivers' costs are not fitted:

| Unit | Cost | Source |
| --- | --- | --- |
| TLS handshake, each end | 0.75 ms | An HTTPS request on a new loopback connection with a P-256 certificate took 1.62 ms of CPU time at both ends together |
| Peer call, each end | 37 µs | The same on an open connection: 73 µs |
| Store call | 43 µs | `BenchmarkClientServer/h2` of net/http |
| JSON byte, each end | 10 ns | A vote of 44 kB took 0.9 ms to encode and decode |
| DTLS handshake | 1 ms | An estimate: half of the [2 ms per cold client](restore-time.md) |
| Client message | 15 µs | An estimate from the share of signaling in a profile of the field load |
| `-slowdown` | 3 | An assumption, for media, garbage collection and noisy hosts |

## Where the time goes
60 nodes and 45,000 clients, seed 1, from the start of the fault until 12 s after its end. Each cell has 22e1635, then 323f0e2. These are the model's counts, and not measurements of a cluster.
Without a fault, all nodes together are charged 7.0 cores of the 80 that they have. They exchange 570 calls and 1.1 MB a second, and make 1,170 store calls. 77% of that CPU time is client messages.

| Fault | Client-seconds without media | Served at the end | Moves | Client connections | Peer MB | Watch MB | CPU-seconds | Longest step, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `full-links` | 448,945; 0 | None; all | 1,581; 94 | 13.1 million; 5,831 | 2,653; 22 | 1,039; 2.6 | 1,108; 117 | 550; 1.3 |
| `store-loss` | 423,047; 0 | None; all | 7,154; 0 | 7.5 million; 2,133 | 2,815; 18 | 2,078; 0.5 | 937; 111 | 656; 0.9 |
| `store-stall` | 679,060; 0 | None; all | 0; 0 | 25.8 million; 0 | 333; 32 | 0.6; 0.6 | 1,384; 134 | 36; 0.8 |
| `network-switch` | 414,281; 2 | None; all | 0; 2 | 15.1 million; 132,387 | 59; 20 | 0.4; 0.4 | 953; 188 | 31; 0.6 |
| `slow-clients` | 0; 0 | All; all | 493; 0 | 0; 0 | 36; 34 | 13; 1.0 | 214; 212 | 0.3; 0.2 |
| `zone-loss` | 58; 56 | All; all | 2,000; 2,061 | 30,314; 33,063 | 66; 21 | 20; 22 | 142; 149 | 8.8; 3.6 |
| `crash` | 0; 0 | All; all | 100; 108 | 1,512; 1,921 | 14; 14 | 3.3; 4.0 | 87; 89 | 0.8; 0.9 |

The runs of 22e1635 used the model of fb370bc with `agent.go`, `peer.go`, `store.go` and `cost.go` of 2ee94d3, less the uses of `HedgeAudio` and `DecodeWatchUpdate`. Its rooms were pinned, so only the later runs include rebalancing.

For `full-links`, the limit is the steady cost of its 15 s, which is 105 CPU-seconds, since no room has to move. 22e1635 took 10.5 times that, and 323f0e2 takes 1.1 times.

| CPU-seconds above the steady cost | 22e1635 | 323f0e2 |
| --- | --- | --- |
| Clients' TLS handshakes and connections | 671 | 4.6 |
| The agents decode node records | 224 | 0 |
| The agents' other work | 21 | 0.5 |
| JSON for peers and the store | 63 | 0.1 |
| Peer handshakes, peer calls and store calls | 55 | 1.6 |
| DTLS handshakes | 15 | 2.8 |
| Replicas and client messages | −47, which is service that was not given | 1.9 |

At 22e1635 the nodes computed: all 80 cores were busy from the fourth second on, and over half of the clients were without media from the sixth. None was served again before the run ended.
Now they are mostly idle, and the last clients wait for TCP's retransmissions on the 12 links that lose packets. At most 600 are reconnecting at once, and none from 1 s after the trigger.

In `zone-loss`, 56 clients lack media for over 500 ms in the first second, and none later. The remaining cost is 33,000 TLS and DTLS handshakes for new standbys, which peak at 30 cores.

## Do the tests fail on the old code?
At 22e1635, each check fails for at least one fault, except two: "sessions ended" and "at the end: claims". `check_test.go` makes those fail.
So do all five comparisons of 20 with 60 nodes in `store-loss`. Per affected client, peer bytes grew from 4.0 to 62 kB, and the bytes on each watch from 145 to 3,137. `crash` and `zone-loss` pass on the old code too.

## What the model found, and where it was wrong
- **Every seed URL matters.** The first version gave a client three URLs, and charged nothing for a handshake. With all 60, as the load tool has, handshakes became the largest cost, and a mere switch of all networks collapsed the old code.
- **Pending dials arrive together.** After the search got a budget, an outage of 10 s still ended with 34 connections per client, because each dial stayed open for 12 s. We first blamed the model, which released all SYNs in one tick. Retransmitting them each second did not help.
- **Attempts are not costs.** The first check counted dials, most of which an offline client makes for free. It now counts those that reach a node.
- **Pinned rooms hid rebalancing.** The model placed rooms by a token's `node` claim, so our first report that full links are never relieved proved nothing. Without pins it still held, until c241129.
- **A round of rebalancing during the joins** unbalanced the cluster before any fault. The wall clock's start now avoids that.
- **Small clusters are not scaled-down ones.** `busy-zone-loss` collapses with an eighth of the clients, and passes with all. Its processors shrink with the load, but the handshakes for votes do not.
- **It missed starved clients,** whose CPU it does not limit. The scenario `starved-clients` found that their rooms still move.

## What still fails
At full size and 323f0e2, unless noted:

| Run | Result | Cause |
| --- | --- | --- |
| `-fault client-outage -for 29500ms` | 5.9 million connections, about 5 s without media for everyone, and 392 moves | Near the end of its window, each client dials every node. Before the [gate for handshakes](tls-handshake-gate.md), the saturated nodes lost the store, so media took 9 s but nothing expired. With the gate, 489 sessions expired until late handshakes [suspended expiry](tls-handshake-gate.md#sessions-that-expired-behind-the-gate) |
| `-fault full-links -for 12s -after 20` | 1,198 forced moves and 297 of rebalancing. About 100 clients are still reconnecting 20 s after the trigger | Placement does not know a link's load, and rebalancing moves a few rooms per round |
| `-fault noisy-hosts`, at 4538029 | 12,083 moves of 6,000 rooms in 20 s, and 5,453 client-seconds without media. It ends with the noise | A silence of 260 ms cannot be told from a crash |
| `-fault store-loss -for 12s`, on 30 nodes with an eighth of the clients | 5 client-seconds without media | The rooms whose two replicas both lack the store |
| `-fault network-switch` | 2 rooms move, so `-full` fails | Not traced. None moved at 4538029, before the gate |
| `-fault full-links`, seeds 1 to 4 | It passes, but 80 to 154 rooms move just after the store has returned. At 4538029, 199 did, which filled a link and failed the run | Probably lateness stops being common once most nodes have renewed |
| `-fault starved-node` | It passes, but all 100 rooms leave, instead of a few at a time | Its clients get late answers, and report it as unreachable |

Since then, [the planner](planner.md) has fixed `full-links -for 12s`, and [longer timeouts](noisy-hosts.md) `noisy-hosts`. The two moves of `network-switch` were relocations that the owners requested 1.4 s after the switch. Relocation has been deleted, and that fault moves no room at full size.

For `store-loss -for 12s`, we let the new standby wait up to 1 s for its clients' links before it claims. That lowered the client-seconds without media only from 22 to 17, and was not kept.
The trace shows rooms whose standby is replaced twice, 0.5 to 1.2 s apart, and clients that have no link to the claimer a second after it was named.

Two costs still grow with the square of the cluster. Without the store, each node asks half of the nodes for votes: 3,000 calls a second at 60 nodes, and 37,000 at 200.
After a sweep, every node rewrites its record, which every node watches. A crash therefore puts about 2.5 MB on the watches of 60 nodes, and 21 MB on those of 200.

## Speed
A virtual second at full size takes about 5 s of CPU time, and the warmup 75 s. Nearly half is the product's own state machines, which mostly wait for memory: each client's step touches a cold part of a heap of 1 GB.
Polling the transports took 28% of the first version's time, with a lookup by name, and takes 15% with a cached pointer. We found no large gain beyond that, so most tests use an eighth of the clients per node. The package's tests take 590 s of CPU time and 3.5 GB, which was 200 s on four cores of a busy machine.
