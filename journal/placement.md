# Placement and rebalancing

**Problem.** At the peak, 45,000 people join 6,000 rooms on 60 nodes within a minute, and the busiest node must stay within 1.3× the mean. A room is placed at
its first join, when its size is unknown. A room of 40 then becomes an eighth of a node's load, and a room of 2 a three-hundredth of that.

**Method.** `go test ./internal/cluster -v -run Peak -peak-seed N` runs 60 real agents on an in-memory store. Its rooms are 2,500×2, 2,000×5, 900×12, 320×25 and
280×40, with 1.6 tracks per participant and independent join times. A room is only a size, every call takes 100 ms, and clients connect to a target in 500 ms.
All figures are from this model unless stated. Imbalance is the busiest node's utilization over the mean.

## Result, seeds 1 to 5

| Phase | Highest imbalance | A minute later | Rooms rebalanced | Other |
| --- | --- | --- | --- | --- |
| Join wave, from its 30th second | 1.20 to 1.27 | 1.15 to 1.16 | 24 to 31 | 60 record writes/s |
| A 61st node | 1.17 to 1.19 | 1.12 to 1.15 | 6 | No standby renamed |
| Rolling restart in random order, 5 s per node | 1.15 | 1.13 to 1.14 | 6 to 8 | 6,037 to 6,161 handovers; each session's standby is renamed about once |
| 6 nodes killed | **1.25 to 1.37** | 1.19 to 1.20 | 3 to 8 | At most 1.20 from the 30th second |

The last row exceeds the bound at first, because rebalancing deliberately waits after a failure. The first half of the wave, below a quarter of the load, is not measured.

## Options, seed 1, each changed alone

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
