# Finding the owner: many seeds, load balancers, hints and DNS

## Many seeds

The pace below now applies only at the end of the resume window; see [search-budget.md](search-budget.md).

At ten dials a second, a pass over 57 URLs took 6 s, and the owner waits 3 s beyond the resume window. Dialing all at once is unbounded, and a longer allowance
only moves the limit. A resume now spreads a pass over at most 2 s, with 128 open dials. With 60 silent URLs that is about 39 dials a second instead of 22. A join keeps the slower pace.

No schedule covers unlimited silent URLs with limited sockets in limited time. Beyond 128 URLs each dial gets less time: about 0.5 s with 500.

## One node behind two URLs

A client could have hellos at the owner through its own URL and through a load balancer. It accepted the first welcome and closed the second connection,
which had already displaced the first.

| Option | Why not |
| --- | --- |
| Do not redial a seed after a redirect | A resume has no redirect, and the named node may be dead |
| Keep the newer connection too | The displacement remains, and a join gets a second transport |
| One hello at a time | A node that holds a hello delays the failover |

Only the node can know that two URLs are one. So a hello lists its client's earlier open connections, and the owner does not displace those.
The list includes dials that have not opened, because their hello may still arrive first. In one run of `TestJoinThroughALoadBalancerDoesNotDisplaceItself`,
5 of 60 joins displaced themselves before, and none after.

## Network hints

A hint closed every connection. Waiting for proof instead would delay a real switch by 500 ms. Canceling the probe at the next message would too,
whenever that message was in a buffer. The client now redials at once and keeps the old connection until the welcome. A resume on the standby connection tests that one.

Restore times of 50 notified switches in rooms of two at 80 ms RTT, from alternating `rsfu load run`s on a shared and busy 32-core machine:

| | p50 (ms), seeds 1 to 3 | Maximum (ms) |
| --- | --- | --- |
| Release | 246.1, 245.8, 246.4 | 255.4, 254.9, 252.9 |
| With the probe | 245.7, 246.3, 246.3 | 258.0, 251.8, 254.0 |

Two cases remain, by reading. A hint closes pending hellos, so a second hint within one round trip of the probe's hello can still show `reconnecting`.
If the owner dies in the instant of a real switch, the dead standby connection delays the dial of that one node by 1.5 s, as it does without a hint.

## DNS and lost SYNs in Go

Go's resolver merges concurrent lookups, so every redial waited for one lost query. A deadline on the dial would leave a dead first address, but only after 2 s.
The dialer uses a new resolver for each lookup, dials the last working address meanwhile, and starts the next address, or a second SYN, after 250 ms.
Up to 16 lookups outlive their dials. Otherwise an outdated address that still accepts connections would cancel every lookup that could replace it.
Its tests use a mock network on a virtual clock.

## Wrong-cluster refusals

`other_store` and `other_cluster` shared one start time and had different timeouts, so one `other_store` could end a session. Restarting the timer at each change
of code would never end a session that gets both in turn. Each code now has its own start time, and `invalid_token` uses the same table.
