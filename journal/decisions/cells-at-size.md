# 150,000 people in three cells

[Cells](cells.md), [regions](regions.md) and [rooms of 250](large-rooms.md) had each run only on one machine, with at most 9 nodes.

## The question for many machines

Do 200 nodes in three cells and three regions carry 30,000 rooms and 150,000 people, and admit 1,500 joins a second during a fault at a p99 of 2 s? Do the other cells notice a stalled store or a lost cell, when a third of their joins first reach its URLs?
And does a region's loss take 2 s when 50,000 clients resume cold?

One machine cannot answer that. A client with thinned media costs 1.3 ms of CPU time a second and 0.9 MB in the generator, and 0.9 ms in the nodes (493 clients on four shared cores).
150,000 thus need 330 cores before TLS, the network and any fault. With 1,500 such clients, those four cores collapsed: the starved clients reconnected, which starved them further.

## The design of the run

| Decision | Reason |
| --- | --- |
| A generator runs the rooms of one cell, and its scenario has only that cell's faults | The checks then accept no effect of another cell's fault, and need no knowledge of cells. A group's key `cell` skips the room names with another home |
| A host belongs to one cell | Otherwise the reconnects of a lost cell would starve the clients of the others, which would look like a dependency between cells |
| Each kind of fault hits another cell | What one leaves behind does not spoil the next |
| A lost cell is paused, not killed | A refused connection is the easy case for the joins that first reach its URLs |
| The stream's people leave after 10 s | It can then last through four faults, and adds only 15,000 people |
| The report has join and acknowledgement times for each 5 s | A percentile over the whole run cannot show which fault was noticed |
