# Moves away from running nodes

## Problem

At [the peak](peak-with-media.md), 6,000 rooms moved 28,700 times. Four rules moved rooms from nodes that still forwarded, each without a limit:

- A lease that was 400 ms late moved all of a node's rooms, which filled the links of the next nodes. 12 of the 13 nodes that lapsed had just inherited rooms.
- The reports of slow clients moved their class back and forth, 25 to 40 times a second before any fault.
- Stalling nodes evacuated to each other.
- One room whose batch lasted 1 s stopped its node's heartbeats, so all rooms moved, and the same happened at the next node.

## The age of a lease

The old test compared a lease with the claimer's own renewal of 400 ms or 5 s ago, and applied only after 2 s of stable renewals. After a store stall of 6 s, a node that reconnected 2 s later than its sweeper was therefore "5 s late". A node whose renewals often paused never swept.

A lease's age is now the time for which the judging node has renewed since. Gaps above 300 ms count as 100 ms. That replaced three precomputed limits, the stability period and the second sweeper.

| Choice | Alternative | Reason |
| --- | --- | --- |
| 2 s for one running owner, 4 s if lateness is common | No move during common lateness | A zone can lose the store for good, and its joins and bans would wait |
| 4 s without the budget | A pace beyond 5 s, with a sweep that spares running nodes | The sweep also ends a node's votes, and so its media. Its claims make every client resume. The standbys must be first |
| The standby reads the lease | The owner asks | Works with an owner of 22e1635, and the owner without the store cannot see the budget |

We first expected that rule to cover every owner without the store. Once clients no longer searched, 15 of 1,000 seeds of the simulator's persistent faults failed: a node whose renewals commit while their replies are lost never lapses, and is a useless standby.
The owner's own request after 8 s therefore stayed, moved to 2 s, and now replaces such a standby.

The same 400 ms also removed a node from every other node's peers, which replaced all standbys on it. With 2 s for that, a loss of the store by 12 nodes for 3 s still cost 1,425 client dials in the model at a quarter of the full size. With 4 s for a node that sends heartbeats, it cost none.
Letting a degraded owner replace a standby without the store, also while lateness is common, added 2,133 dials at full size. In return, a loss for 12 s no longer leaves such rooms to the sweep.

## The budget

`internal/cluster/budget` has a backoff per room, and token buckets per target and per cluster. Each node charges its own decisions, and the optional claims in its watch. A counter in the store was the alternative: it would be one contended key, needed when the store is slow.
Nodes that decide within one round trip can each spend the same tokens.

The buckets hold the rooms of one node twice. A fixed 16 per target would have taken 6 s for the field load's unreachable node.

The first version let a bucket go into debt by its size. After 12 s of full links at 12 nodes, which moved about 1,200 rooms, that postponed rebalancing for 30 s, and the nodes that had inherited too much kept full links. A node also did not rebalance for 3 s after a gap in its own renewals, which a full link causes all the time. Both rules are gone. With the pins of the model's rooms ignored, 15 nodes at full size then had no reconnecting client from 4 s after the trigger on, after 61 rebalancing moves in all.

## Clients' reports

In the model's `slow-clients` at a quarter of the full size, the links of 60 rooms stop for 1.5 s in every 6 s.

| Rule, each added to the previous | Moves | Repeated moves |
| --- | --- | --- |
| The budget, and reports in a quarter of the owner's rooms at this standby | 53 | 13 |
| The reports last 300 ms, unless four rooms have one | 0 | 0 |

We expected the quarter to suffice, but a standby there follows only three rooms of an owner. The reports were the queued pings of a link that had recovered, and were withdrawn one round trip later.
Leaving every case to the owner's relocation would take over 1 s. The owner's own statement that it serves clients would be the best evidence, but needs proof of both directions from the media engine.

`field-unreachable` on 32 cores, one run each: 687 ms at p50 and 1,005 at p99 before the 300 ms, and 662 and 947 after. With only four rooms on the node, the 300 ms apply in full, and the slowest restore is 0.9 to 1.1 s.
They also made the first copies of [hedged audio](../../docs/media-failover.md#hedged-audio) too old to replay: six runs lost 24 to 62 packets each. The standby now hedges a room from its first report on, and the same runs lose 0 to 8.

## Stuck work

A media worker now counts as stuck only if it has sent nothing for 1 s. For a stuck room, the heartbeats could have named it. But the agent still runs, so it sends the standby an ordinary handover request, which a node of 22e1635 understands.

`oversized-room` had 104 takeovers at 22e1635. In one run on 32 cores the large room still moved once, probably because its clients reported the overloaded owner as silent. Such reports now move nothing while the owner publishes that it is overloaded. Three runs at 7d397ca, on a host that withheld much CPU time:

| vCPU-seconds withheld, and seconds of the job | Moves | Packets lost: the large room; its neighbors | The large room's delay, p99 |
| --- | --- | --- | --- |
| 198 in 68 | 0 | 0.4%; 0 | 2.9 s |
| 762 in 179 | 0 | 11%; 0 | 5.6 s |
| 2,512 in 176 | 4 `suspected`, 1 `unreachable` | 51%; 0 | 12 s |

The last two jobs included a second scenario. The large room fails the checks in every run, because nothing sheds audio. The last two runs also violated the checks of joins and changes, whose details were not kept.

A fourth run, at 2400fdc on 8 cores of a shared machine, violated that promise too, without any move. All 294 violations were of check 19: the owner stayed overloaded and kept the room's 3 videos paused for their 98 subscribers through the quiet period. Check 18 held, as did the checks of rosters, events and negotiation. The large room lost 9% of its packets, and its neighbors none.

## Stutter

Five silences of 100 ms within 2 s moved all of a node's rooms as a death does. We let all 30 nodes of the model stop for 80 to 180 ms after every 100 to 300 ms, for 10 s, with 900 rooms: that moved 530 rooms, 153 of them again. Within the budget it moves 119, 10 of them again, and the time without media is about the same (414 and 375 client-seconds).

A silence of 260 ms still needs no budget, because it cannot be told from a death. When all nodes stop for 50 to 350 ms every 1 to 6 s, that moves 1,228 rooms in 20 s. The cluster's CPU time rose by half, and returned to normal with the last stop. [Longer timeouts for some rooms](noisy-hosts.md) have since ended that.
