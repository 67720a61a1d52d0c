# One head start, and no stored standby

## Problem
Only an owner, its standby and its clients know which node the standby is. Any other node at which a client waits must guess whether to leave the room to it. Five rules did that:

| Case | Wait |
| --- | --- |
| The store has just returned | 1.2 s of stable renewals, or 3.2 s after the last outage |
| The same, but both nodes have failed | None |
| A crash, and the owner had answered for that room | 1.2 s |
| Any other crash | 300 ms |
| A lapsed lease, and the client names a running standby | 1.5 s |

The proposal was to store the standby in a key of its own. Only that node would claim on suspicion, and any other once both leases had lapsed, or by the sweep.

## Experiment
We tried it in the simulator, with 3 to 5 nodes and 3,000 seeds, at 0d1da448. The stored key was ideal: every node saw it at once, and it changed with the owner's first feed, unless the owner lacked the store.
A standby is **overtaken** if another node takes a failed owner's room while the standby runs and has the store. The clients' state was sampled every 100 ms.

| Rule | Claims | Overtaken | Samples of a client that is `reconnecting` | Violations |
| --- | --- | --- | --- | --- |
| The five rules | 9,660 | 13 | 69,163 | 0 |
| The stored standby, without any timer | 9,674 | 8 | 68,517 | 0 |
| One wait on the store clock: 1.2 s if the `hello` names a standby, else 300 ms | 9,706 | 11 | 63,535 | 0 |
| The same with 1.5 s, also for a join (chosen) | 9,702 | 11 | 62,530 | 0 |

A first version of all three exempted the claim for an owner that is silent for 1.5 s. It failed 26 seeds, because a client has waited that long whenever the store returns.
A test with real processes later found a case that the simulator had missed in all three: an owner without the store keeps answering, so the wait never ended. The age of its lease now ends it too.

## Decision
The standby is not stored.

- It gains nothing that the simulator can measure. A resume already names its standby, so the key would add only the cases of a join and of a client without a second link.
- It needs 1.4 writes per claim, on keys that every node watches. A lost zone would triple the traffic of the watches, just when the cluster is busiest.
- It does not remove the timer. The key can name a node that runs but cannot claim, as when the client that waits reaches neither replica, and it cannot change in a store outage.
- Nodes of 0.3.0 do not write it, so the old rules would have to stay until the upgrade is finalized.

What made the rules many was their clock, not the missing key. The store clock, which ages the leases, stops while a node lacks the store. One wait on it, from the owner's last answer, covers a crash, a lapsed lease and the store's return alike.
It reuses the 1.5 s after which a silent owner is unreachable.

**The cost:** if a standby runs but does not claim, a third node now takes a crashed owner's room after 1.5 s instead of 300 ms. A session without a standby waits 300 ms for a lapsed lease too, instead of 100 ms.

## On real processes
Three alternating runs of each commit on an idle machine with 32 cores, 2c5e3e53 against 398c4021, which also has other changes of the agent. None had a violation.

| Slowest restore, ms | Five rules | One rule |
| --- | --- | --- |
| `second-fault`: two crashes | 518 to 539 | 499 to 520 |
| `second-fault`: two pauses | 972 to 1,000 | 931 to 980 |
| `zone-power-loss` | 1,398, 1,643 and 1,668 | 1,645, 1,674 and **2,534** |

That last run is not explained, because its logs were not kept. A slow election of the store's leader would cause it, and so would a head start for a failed standby.
In ten runs of a smaller version on 4 shared cores, every room was claimed within 0.8 s of the first suspicion.
