# Placement and rebalancing

**Problem.** At the peak, 45,000 people join 6,000 rooms on 60 nodes within a minute, and the busiest node must stay within 1.3× the mean. A room is placed at
its first join, when its size is unknown. A room of 40 then becomes an eighth of a node's load, and a room of 2 a three-hundredth of that.

**Method.** `go test ./internal/cluster -v -run Peak -peak-seed N` runs 60 real agents on an in-memory store. Its rooms are 2,500×2, 2,000×5, 900×12, 320×25 and
280×40, with 1.6 tracks per participant and independent join times. A room is only a size, every call takes 100 ms, and clients connect to a target in 500 ms.
All figures are from this model unless stated. Imbalance is the busiest node's utilization over the mean.

## Result, seeds 1 to 5

| Phase | Highest imbalance | A minute later | Rooms rebalanced | Other |
| --- | --- | --- | --- | --- |
| Join wave, from its 30th second | 1.17 to 1.25 | 1.07 to 1.08 | 66 to 89 | 60 record writes/s |
| A 61st node | 1.09 | 1.07 | 6 | No standby renamed |
| Rolling restart in random order, 5 s per node | 1.16 to 1.18 | 1.07 to 1.09 | 35 to 39 | 6,043 to 6,159 handovers; each session's standby is renamed about once |
| 6 nodes killed | 1.20 to 1.30 | 1.09 to 1.10 | 8 to 11 | |

The first half of the wave, below a quarter of the load, is not measured.

## Consecutive faults

`peak-faults` on 60 real nodes ended at 1.49. We suspected the choice of standbys, but the nodes' series showed 1.36 after the takeovers. The step to 1.50 came 20 s later,
when the six nodes returned empty and lowered the mean. Four others were still nearly empty from earlier faults. Rebalancing had hardly run: it waited
15 s after every lapse, every removal of a lapsed node's record and every start.

`TestPeakIsRebalancedBetweenConsecutiveFaults` has that scenario's rooms and a similar series of faults. Seed 1, each option alone:

| Option | Six lost: highest; after 20 s | Six back: highest; after 10 s | Rooms rebalanced |
| --- | --- | --- | --- |
| Before: a delay of 15 s, from 1.2× the mean, 4 rooms per round | 1.38; 1.38 | 1.53; 1.53 | 9 |
| **A delay of 3 s, not restarted by a removal; 20 s after a drain** | 1.34; 1.16 | 1.29; 1.20 | 52 |
| **From 1.1× the mean** | 1.42; 1.42 | 1.58; 1.58 | 16 |
| **8 rooms per round** | 1.38; 1.38 | 1.53; 1.53 | 13 |
| **Rotate only the imbalanced pairs** | 1.38; 1.38 | 1.53; 1.53 | 11 |
| No standby on a node above 1.05× the mean | 1.34; 1.34 | 1.49; 1.49 | 8 |

Only the delay helps alone. Added in turn, on seeds 1 to 5:

| Options | Six lost: highest | Longest time above 1.3 | Six back: highest |
| --- | --- | --- | --- |
| Before | 1.27 to 1.50 | All 30 s | 1.41 to 1.66 |
| The delay | 1.23 to 1.51 | 10.7 s | 1.29 to 1.33 |
| And the rotation | 1.18 to 1.34 | 6.6 s | 1.31 to 1.32 |
| And 1.1× | 1.26 to 1.42 | 6.7 s | 1.21 to 1.22 |
| And 8 rooms | 1.25 to 1.32 | 6.7 s | 1.21 to 1.22 |
| **As built: one more pair rotates, so that a pinned node cannot keep an empty one to itself** | 1.20 to 1.40 | 6.7 s, in one seed | 1.21 to 1.23 |
| Instead of that, the standby rule | 1.21 to 1.36 | 6.7 s, in one seed | 1.21 to 1.22 |

No option keeps the bound in the first seconds on every seed. Owners choose standbys independently, and a room of 40 is a seventh of a node's load. The cost of 1.1× is about 45 more
moves in the join wave and 30 after a rolling restart. Rotating all pairs had left the busiest node without a useful target in every other round.

## Earlier options, seed 1, each changed alone

These ran with the rebalancing of the row "Before".

| Decision | Option | Result |
| --- | --- | --- |
| New room (rebalancing off) | First node by hash | 1.69 after the wave |
| | **Better of two** | 1.41, so placement alone misses the bound. With rebalancing 1.16 |
| | Least loaded of all | 6.75: a second's new rooms all go to one node |
| Rebalancing target | The idlest node | A new node reaches 4.51 through 45 moves, and the last restarted one 7.76 |
| | **nth busiest with nth idlest** | 1.18 and 6 moves |
| Drain target | Always the standby | 3.04 during a rolling restart; 10,648 handovers, and 86 more to rebalance |
| | **A restarted node, up to 1.1× the mean** | 1.15; 6,037 and 8 |
| Standby | By hash | 1.44 after 6 kills; 58,046 renamed sessions in the rolling restart |
| | **Smallest share of the owner's load** | 1.30; 47,188 |

Not built: a coordinator, which needs an election and a failover of its own, and a size hint in tokens, which applications would have to get right.

The drain rule has a cost that the model does not show. Most of a node's clients, about 750, make a new handshake with one target within the drain's 1.5 s,
where the standby rule used connections that existed. A restarted node is recognized by being less than half as old as the draining one. "Started later"
would not do: in a restart in the order of the first start, it holds for every node.

## What went wrong

- **Rebalancing delayed expiry.** A new owner starts each resume window again. In 7 of 400 simulator seeds, a vanished participant had not expired after 50 s.
  Rooms with a reconnecting participant now stay, and 1,200 seeds had no violation.
- **A burst of claims shared one standby.** Rooms start with the load 0, so the smallest share stayed the smallest. With the reference rooms and three peers, one
  inherited 1.26× the mean. Counting 50 per room gave 1.06×. The options table is from before this change.
- **A drained node that stays could strand a room.** It refused all claims, and nobody else takes a room whose owner renews its lease. It now claims its own orphans. Found by reading.

## The agent's cost

`BenchmarkAgentAtPeak` has 60 nodes and 6,000 rooms. These are CPU times of one run with a fixed iteration count, minus the setup, because the machine was too busy for wall times.

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| An idle second, including the in-memory store | 1.2 ms | 0.34 ms | The orphan sweep uses an index by owner instead of reading all owner records |
| Placing a pinned room | 66 µs | 10 µs | No SHA-256 and no sort of all nodes |
| A node starts or ends a drain | 5.9 ms, 1.9 MB | 0.15 ms, 26 KB | Rooms keep their fallbacks instead of ranking all nodes again |

Record deliveries and lease reads grow with the square of the node count: at most 3,600 a second each at 60 nodes, but a million at 1,000.

## On real processes

Two nodes on a busy 2-core machine, four rooms of 18, one node restarted: 2 handovers, then 2 rebalances back to 1.00× the mean, and 0 of 64,634 packets lost.
An earlier attempt, at a load average of 38, ended with a join timeout before any move; its cause was not established.
