# Cells at size

[Cells](cells.md), [regions](regions.md) and [rooms of 250](large-rooms.md) had each run only on one machine, with at most 9 nodes. The aim was one run with 150,000 people. **The largest that succeeded had 52,000.**

## The question for many machines

Do 200 nodes in three cells and three regions carry 30,000 rooms and 150,000 people, and admit 1,500 joins a second during a fault at a p99 of 2 s? Do the other cells notice a stalled store or a lost cell, when a third of their joins first reach its URLs?

One machine cannot answer that. A client with thinned media costs 1.3 ms of CPU time a second and 0.9 MB in the generator, and 0.9 ms in the nodes (493 clients on four shared cores).
150,000 thus need 330 cores before TLS, the network and any fault. With 1,500 such clients, those four cores collapsed: the starved clients reconnected, which starved them further.

## The design of the run

| Decision | Reason |
| --- | --- |
| A generator runs the rooms of one cell, and its scenario has only that cell's faults | The checks then accept no effect of another cell's fault, and need no knowledge of cells. A group's key `cell` skips the room names with another home |
| A host belongs to one cell | Otherwise the reconnects of a lost cell would starve the clients of the others, which would look like a dependency between cells |
| One cell has no fault | It shows what the others notice |
| A lost cell is paused, not killed | A refused connection is the easy case for the joins that first reach its URLs |
| The stream's people leave after 10 s | It can then last through four faults, and adds only 15,000 people |
| The report has join and acknowledgement times for each 5 s | A percentile over the whole run cannot show which fault was noticed |

## The rehearsal

One run of e048d9e0 with 27 nodes in two cells and 20,000 people, on 37 machines with 80 ms between the regions: 23 core-hours. The second cell's nodes had 2 cores each, which was too few.

- **A join took 1.5 s at p50 and 3.3 s at p99 without any fault,** against 0.7 and 2.0 s in one region.
- 750 people with thinned media cost 1.0 cores in their node, 0.5 in its host's network, and 1.5 in the generator's host. Each has 37 packets a second on its link.
- **The loss of a cell made its generators collapse.** Their hosts, with 2,750 people each, had no idle time from then on, ran 4.7 s late, and a worker ran out of its 20,000 descriptors. The people with real media, 560 on each host, were back 1.4 s after the cell at p50.
  So a worker now has 600 people, and the loss of a cell or of a region comes last. The region's loss, which followed the cell's here, gave no usable time.

## The path of a join

A commit or a linearizable read took 95 ms in the leader's region, and 180 ms in the others. A connection takes four of the client's round trips.

| Step of a join | Before | Now |
| --- | --- | --- |
| At a node of another cell | A redirect to the node at which that cell's rooms would start. It was not the owner for the third of the rooms whose first join had reached their home, so those joins made three connections | It asks a node of the home in its own region for the owner, for at most 100 ms. No join of a running room makes over two connections |
| At each node of the home | A read, to see whether the room is there or has a foreign record | None if the watch shows an owner. The node must have read the map since that claim, which it does every second, so that it refuses the tokens of a lost cell before it admits anyone to a room from there |
| The claim of a new room | A second read, for the map's revision | The revision of the last refresh. The transaction compares it, so the proof is unchanged |

Two alternating runs each on four busy cores, with 12 nodes in two cells and three regions, and 180 people at 30 ms: the p50 fell from 1,018 and 1,031 ms to 702 and 704, and the p99 from 1,651 and 1,787 to 1,449 and 1,330. The three steps were not timed apart.
The owner's lookup also finds a room that started in another cell while its home is lost, which had to wait for that home before.

Rejected: passing the connection through to the owner. It saves the second connection, but a lesson would then depend on a node of another cell.

## 200 nodes in the model

The [overload model](overload-model.md) has one cluster, so it compares a cell with what the service would be without cells: `-regions 3 -room-scale 0.125`, one seed each.

| Per node, over the run | 66 nodes | 200 nodes |
| --- | --- | --- |
| `crash`: CPU-seconds; kB of store requests; kB from the watch | 0.27; 53; 56 | 0.26; 109; 132 |
| `store-stall-joins`: CPU-seconds; votes | 0.55; 332 | 0.89; 1,181 |
| `region-leader-loss`: kB between nodes | 97 | 372, which fails its check |

`zone-loss` and all other checks passed at both sizes. So one cluster of 200 would work, but its reactions to a fault cost each node two to four times as much.

## 200 nodes on one machine

Cells of 67 nodes in three zones, with three members and 670 people with thinned media each, for 15 s on an otherwise idle machine with 32 cores, at 5895928f. Each figure is one run.

| Cells | A node's cores | MiB | Store kB/s | Peer kB/s | A member's cores | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.086, 0.086 | 47, 47 | 9.4, 9.5 | 1.8, 1.8 | 0.96, 0.96 | 129, 127 |
| 2 | 0.093, 0.099 | 48, 48 | 9.6, 9.6 | **11.0, 10.7** | 0.97, 1.01 | 130, 133 |
| 3 † | 0.091 | 51 | 9.6 | **20.1** | 0.60 | 140 |
| Three separate clusters † | 0.089 | 48 | 9.2 | 1.8 | 0.60 | 139 |

† 201 nodes saturate this machine, so their members batch more and their joins took 2 to 4 s at p99. The other run of each of these rows collapsed while its people joined, with or without cells. The listed run of three cells had 11 violations.

Against three separate clusters under the same saturation, cells cost a node 2% of its CPU time. **Peer traffic grew by 9 kB/s with each cell,** because every node sent and fetched the full lists of nodes every 2 s. They now exchange a digest, and the list only when it has changed.
With cells of 10 nodes, a further cell adds 1.0 kB/s instead of 2.1. The rest is the map, and does not depend on the number of nodes. The second cell's 9 to 15% more CPU time was not measured again, and includes the fuller machine.

## Why 150,000 people did not run

The rehearsal gave 3 cores per 750 people. With spare time for the faults, that is 1,200 to 1,550 cores, for which the remaining 177 core-hours allowed one attempt.

1. 217 machines with 1,546 cores could not be started. The attempt cost 80 core-hours.
2. I shortened the run from 200 to 105 s, dropped the region's loss, and started 156 machines with 1,212 cores. That took 118 s instead of the expected 75.
3. **My mistake:** I handed the start time to the hosts in a file, as in the rehearsal, where copying it took 9 s. On 156 machines it took 31 s, and every host refused a start that was only 54 s ahead.
4. The remaining budget then carried 492 cores for one run. I gave back the other machines, and ran one cell at its full size beside a small one.
5. A third attempt with the 156 machines could not be started either, and cost 46 core-hours. What remained of the project's budget was too little for a fourth.

Pass the start time on the command line, after all files are in place.

## 52,000 people in two cells

One run of 25c36ddf: cells of 60 and 9 nodes with 45,400 and 6,700 people, and a stream that added up to 5,000. The small cell's generators had not finished when the budget ended, so all client figures are the large cell's.
Four of its 19 hosts of clients had no idle time during the stream, one of them because its hypervisor withheld 39%. They are omitted below, by a rule that I chose **after** the run. Three gave no samples for their steady rooms.
With all samples, the stream's p99 was 7.5 s, and the acknowledgements' 1.6 s. The one saturated host that finished had all 15 violations of the checks 5, 15 and 17.

| Phase | Limit | p50 | p99 | Why the last were last |
| --- | --- | --- | --- | --- |
| A join at 30 ms, without a fault | 0.55 s | 0.65 to 0.86 | 1.3 to 1.5 | Not traced. A room's first join also waits for a read and a claim |
| The same at 80 ms and 1% loss | 1.2 | 1.3 to 1.5 | 2.2 to 2.3 | Not traced. A lost segment stalls a connection for 280 ms |
| The same at 150 ms and 2% loss | 2.1 | 2.2 to 2.4 | 3.3 to 3.4 | The same, for 350 ms |
| A join of the stream while a zone is lost | The same | 1.45 | 3.5 | Their first URL or their room's node was paused |
| The same while the other cell is lost | The same | 1.57 | 3.5 | Their first URL was in that cell |
| An acknowledgement | 0.22 to 0.36 | 0.23 | 0.62 | The slow links |
| Restore of real media after the crash | 0.15; 0.37 | 0.48 | 13 | Paused video. Audio was back after 0.76 s at p99 |
| The same after the zone's loss | 0.38; 0.60 | 0.55 | 17 | The same, after 0.46 s. The interfaces of five of the eight survivors dropped 18,000 packets or more, and carried 117,000 to 140,000 a second |

A join's limit is two connections of four round trips, three more for its transport, and a commit of 190 ms. An acknowledgement's is one round trip and that commit. So 2 s at p99 is below the limit for the 15% of people on the slowest link.

| CPU time of the large cell's machines | Computing | Kernel | Disk | Idle | Withheld |
| --- | --- | --- | --- | --- | --- |
| Store: steady; during the stream | 18; 24% | 24; 25% | 8; 7% | 45; 36% | 6; 7% |
| Nodes | 20; 28% | 24; 25% | 0% | 46; 40% | 9; 7% |
| Clients | 29; 37% | 27; 29% | 0% | 37; 28% | 8; 6% |

The median node used 0.91 cores and 494 MiB in the large cell, and 0.83 and 438 in the small one. A member of the large cell used 0.9 cores and 262 MiB. A commit took 180 to 210 ms throughout, so the machines waited for the distance.
Rooms of 249 were joined in 0.65 s at p50 and 1.25 s at p99, over 50 s and at 30 ms.

The stall of the other cell's store changed nothing. Its loss delayed joins by 0.3 s at p50, and acknowledgements by 20 to 30 ms. Its 6,700 clients searched at the large cell's URLs meanwhile; **50,000 would cost seven times as many handshakes, which was not measured.**

## What stands in the way

- **The second connection.** A load balancer or a token's URL that led to the room's owner would save four round trips for nearly every join. The application would then have to know the owner.
- **The commit across regions,** which is the price of losing no change with a region. It takes two round trips from a region without the leader.
- **A saturated generator does not recover,** because its late clients reconnect, which makes them later. Their nodes relayed ever more of them, 2,800 flows at the end. Real clients do not share a processor, but the recovery of a whole cell can therefore not be timed at this density.
- 440 rooms were moved by rebalancing, most of them before any fault. The pinned rooms with real media make five nodes far busier than the rest, which may be the cause.
