# Regions

## The problem

A store could already span three regions 250 ms apart, but placement ignored where people are. With each region declared a zone, two of three rooms started far from their people, and every standby was in another region.
Keeping both replicas in one region makes the loss of that region a double failure for a third of all rooms, which took 1 to 2.5 s with a few hundred people and no distance, and made each client dial node after node.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where a room's region is kept | A field of the owner record, which every claim copies. Every node watches it already, and 0.3.0 ignores it | The room's log: that needs stored format 3, and the agent, which decides moves, does not read it |
| A node without a region | It is part of every region | A region of its own: in the rolling restart that introduces regions, drains would crowd all rooms onto the last unlabeled nodes |
| The token's claim | `room_region` | `region`: other claims are documented as ignored, and an application may well have one of that name |
| A token with an unknown region | The room starts nearby and counts as displaced, which has an alert | A refusal: a node cannot tell a misspelled region from a lost one |
| Surviving a region | A cold resume at a recovery node | A third replica in another region: half as many handshakes and links again for every client, always, for a rare fault. A standby in another region: every ordinary failover would move the room away from its people |
| Who starts the takeover | The first client that arrives | The recovery node, on silence alone. That would save one store round trip, but a cut of 400 ms between regions would move 2,000 rooms whose clients are being served |
| Which node recovers a room | One of the owner's two partners in each other region, by load | Any node by a hash. Partners notice the loss first hand, and each survivor is the partner of equally many owners, so large rooms do not pile up |
| How a node knows of the loss | Heartbeats, including what its partners report | Leases: they do not age while the store elects a leader, and a claim then waited another 400 ms to 1.2 s |
| Reserving a region in admission | No; an alert instead | A reserve like a zone's would limit a cluster of 50 nodes with an outpost of 3 to the capacity of 3 |
| The pace of the return | The planner's offers: the target accepts what it has processors for | Sources that take turns by the wall clock. That was written first, and deleted when the offers arrived |

## Where the time went

These runs had three regions 80 ms apart, 6 nodes and 78 people, on 3 cores of a busy machine. [The final figures](../../docs/performance.md#regions) are from a larger run.

| Step | Before | After |
| --- | --- | --- |
| A client dials its recovery node after 100 ms, instead of in its turn | Its hello arrived after 1,090 ms; 254 dials | After 790 to 840 ms |
| A split vote is repeated at once. Of 60 elections each, the slowest took | 1.6, 1.9, 2.3 and 3.8 s | 1.24, 1.27, 1.31 and 1.36 s. The median stayed at 0.9 s |
| A client leaves an isolated owner without waiting for silence | Audio gap p99 7.2 s in a cut of 8 s | 1.2 s |

The last was a wrong guess. A client searched only after 500 ms without a packet, but a node that forwards nothing still sends RTCP. No simulator showed it, because they model no RTCP.
Within one region the standby hides that, since it takes over without being asked. With a recovery node, two `degraded` heartbeats are now enough.

What remains is the election, 0.5 to 1 s plus two round trips, and then a commit and about four round trips for the new transport. A shorter default would cause more elections on every cluster with a slow disk, so the guide recommends it only for regions.
