# Measured load

## Problem
Load counted subscriptions, muted or not, at any bitrate. In `load-unit`, 120 video pairs had a load of 960 and used 1.04 cores, and 4 quiet classes had 6,716 and used 0.43: an error of 17 times.
At [the peak](peak-with-media.md), the links of 13 nodes filled at a third of their capacity.

## The unit

| Option | Result |
| --- | --- |
| A node publishes its CPU utilization | Not built. It includes the handshakes of a takeover and the idle cost, and says nothing about one room, so no node can tell whether a room fits |
| A room's busy time in the media workers | Not built. It is elapsed time, so it doubles on a host that withholds half of the CPU time, and it omits signaling |
| Three loads and three capacities in each record | Not built. Every decision would compare vectors, and a node of 22e1635 reads only one pair |
| **One load from a room's packets and bytes, and one measured capacity** | Chosen. The load is the same on every node, and the record has no new field |

The costs come from the profiles of `comparison-steady`, `comparison-pairs` and the field load, which take 6.8, 19 and 12 µs per delivered packet. The cost per subscription was then fitted to `load-unit` itself, so that scenario is no independent test of it.
With 20 µs per subscription and second, the pairs had a load of 4,690 at 0.61 cores and the classes 1,290 at 0.29, an error of 1.7 times. With the 35 µs that we kept, the classes' load would have been 1,720, an error of 1.3 times. An idle node with standbys used 0.15. That run shared 4 cores with its generator.

A node of 22e1635 still publishes its count of subscriptions. The two units agree at the field load, so a rolling upgrade places rooms no worse than before.

## The capacity
A node's capacity is its load plus what its first resource has left. We first meant to divide the load by the utilization, but an empty node would then have no capacity.

The machine's idle time would also show other processes. We left it out: on a shared machine it is often 0, and every node would refuse rooms. A node that is late for that reason sheds media, and learns its capacity from that.

## Partners in a zone's loss
On a ring of hashes, a node is the preferred partner of 3 nodes of another zone on average, but of more wherever several of those are neighbors. Each gives it a sixth of its rooms.
The ring now spaces each zone's nodes evenly, so that with equal zones each node has the same number. In return, a node that comes or goes shifts the others of its zone by up to one position. That changes who exchanges heartbeats, but no standby.

## A wrong limit
In [the second run of the peak](peak-runs.md), short stalls made 49 of 60 nodes take their links for full, at as little as a sixth of what they later carried. The learned capacity held for over a minute while the nodes carried more than that.
They deferred joins, and the standbys went to the few others, so a lost zone still gave one survivor 98 rooms and another 7.

A load that a node carries without shedding now raises its learned capacity at once. A standby's choice skips full partners only while they are at most half, and favors an empty one by at most 2.5 times instead of 5.

## Nearly full links everywhere
In [the third run of the peak](peak-runs.md), the steady load was 80% of the links, and 20 to 35 rooms moved every second. The first moves were right: at a tenth of the load, one host withheld 73% of its node's CPU time.
Then each target's link filled in turn. Counted from the nodes' metrics, 12 of 60 nodes were overloaded or above 80% of their capacity 10 s before the measured phase, 27 after 10 s and about 50 from 35 s on.
The old rule waited until half of the nodes were overloaded at the same instant, and a node that paused its shedding did not count.

The 791 `reclaim` claims moved no room: an owner claimed its own room again. They are probably handovers that the target refused or never received, which the owner cancels in that way.
92% of those before the zone's loss were on a node that had been overloaded 4 s earlier, which is a handover's timeout. The log does not name the cause.

| Option | Result |
| --- | --- |
| A target stays below what the source carried | Not built. One starved node in a healthy cluster could move nothing |
| The median of the learned capacities applies to all nodes | Not built. Learned capacities varied by a factor of five on one link, and a low one would keep a returned zone empty |
| While overload is common, only nodes below 0.6× the mean get rooms | The old rule. A returned zone stops filling there, while the others still have 1.2× the mean |
| **While a fifth of the nodes lack spare capacity, a target stays within 0.8× the source's utilization** | Chosen. Every move reduces the imbalance, so the moves end |

In the model, with 30 nodes whose links end at 0.9 to 1.25 times the mean load, 80 of 420 rooms moved in 12 s, and now none does. With links from 0.75 times, half of the nodes overload at once, and the old rule moved nothing either.
Applied to the recorded loads, the rule refuses 448 of the 758 `evacuation` moves before the zone's loss, and 61 of the 469 `rebalance` moves. That replay ignores that each refused move also spares a target. It has not run on real links.

The model's `small-links-zone-pause` then failed: several sources chose one returned node at once, and it checked its load without the arriving room. It now counts that room. Of six seeds, two failed before both changes and one still does,
with a node that remains overloaded. In the case that we traced, all of its rooms had just moved and had to stay for 30 s.

A weak node that has been emptied still gets rooms again once its learned capacity has doubled, up to 0.8× a source's load. And the nodes that overload after the first fifth get no relief, even if the other links are much faster.

**Joins.** A node that shed for its link admitted one join a second per core, although most of its CPU time was spare. With learned capacities near the load, the reserve for a zone also refused every new room.
Admission now ignores what a node has learned from a full link, because the estimate is rough and its excess costs video first. `--link-mbps` and `--link-packet-rate` still limit it. The node record has one new flag for that.

**The zone's loss.** 1,196 of its rooms were claimed as `unreachable`, most of them after 1 s. The owners of 1,159 had been overloaded, and a standby without spare capacity waits 800 ms for such an owner, because a full link delays heartbeats too.
The clients' reports arrive meanwhile. We kept that wait.
