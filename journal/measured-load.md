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
