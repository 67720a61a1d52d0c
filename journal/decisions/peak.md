# The whole peak: 60 nodes and 45,000 participants

## The question for many machines
`peak-join --scale-to 6` on one 32-core machine cost 0.55 cores per node with thinned media, and about 1.5 ms of CPU per second for each
thinned client, nearly all of it wakeups. The peak therefore needs up to 100 cores, and one machine cannot answer: **do 45,000 handshakes fit in 60 s,
and do acknowledgements and restore times hold when 60 nodes share one store?** The smallest cluster that can is about 30 machines of 8 cores.

## What happened
A first run on 9 machines collapsed: each machine's traffic crosses a single-threaded tunnel, and the reference node's full media saturated it. We thinned that media
too and used 74 smaller machines. docs/performance.md has the results.

- Acknowledgement p99 was 44 ms at 6 nodes, where the store is nearly idle, so this network cannot show 25 ms. At 60 nodes it was 132 ms, but packet delay, which involves no
  store, also rose from 16 to 76 ms, and the generators ran 18 ms late instead of 2. We could not separate the store's share.
- In `peak-faults`, the two nodes of one machine lost 165 rooms without an injected fault. Both lost their leases together, so that machine probably stalled.
- The rolling restart's 74 lost packets were not traced, because the histories were gone. In two runs on one machine, each of the six gaps that we listed began or ended its
  stream, as a track change during a handover does.

## The second run
The fixes for [handover losses](standby-and-handover.md) and [imbalance](placement.md) were tested only on a starved machine and in a model. **Do they hold with 60 real nodes, and how much of
the restore time is the wait for a thinned packet?**

Balance held, and the count of lost packets fell from 74 to 11, all copies of one packet on a congested client machine. Three things went wrong on the way:

- Our script started the generators of one scenario while the previous cluster still ran. That voided a run of `peak-faults`, with 21,369 violations, and tainted the end of `peak-join`.
- In that `peak-join`, one client machine fell behind and never recovered. Each of its disconnected clients dialed all 60 seed URLs every 500 ms, until the descriptors ran out, and 127 rooms moved as unreachable.
  Both SDKs now dial all but the first six in turn: at most 22 dials a second instead of 120. The peak has not run with that change.
- The other 39 machines' joins had a p99 of 584 ms, and their acknowledgements 121 ms.

## The third run
Each machine's tunnel had carried the heartbeats of 1,125 clients, and packet delay alone had a p99 of 49 ms. **Are the misses of the second run the tunnel's?** We halved each tunnel's traffic by
using 143 machines, most with 3 cores.

Partly. Packet delay p99 fell to 32 ms, the pause from 704 to 591 ms until negotiated, and the crash only from 289 to 277 ms. Its claims took 77 ms at the median, against 19 among 60 nodes on loopback. We infer that
the 126 owner records, each sent to 60 watchers, queue in the three members' tunnels. On loopback the crash took 285 ms for another reason: 60 nodes and their clients kept 21 of 32 cores busy.
Grouping the claims would not help, because each node makes two. A watch that sends several revisions in one message would.

The rolling restart lost 210 packets to [a slow target](standby-and-handover.md#a-slow-target). **Does pacing the drain fix that?** On 123 machines it lost 4, all of video that was paused
while one target's link had 300 ms of delay.

## The fourth run
A profile of 60 nodes on one machine showed that gRPC followed every store message with a ping and its reply, to size its flow-control window. We fixed the windows, and merged the watch events of a burst.
One machine cannot show what that does to a store whose network is the limit. **Do claims and acknowledgements at the peak get faster?**

Somewhat, in one run on 143 other machines. Claims took 52 ms at the median instead of 77, but the slowest 40-person room still took 292 ms. Acknowledgements had a p99 of 80 ms, as before on that many machines.
The rolling restart lost 127 packets. 126 were those of one client machine, whose packets through one node were up to 7 s late over a minute after that node's restart. We infer a stall of their tunnel.

## Where one store ends
It commits at most 29,000 writes a second, which is 400 nodes' worth, or 130 with the threefold slack. The watches bind sooner: every node receives every owner and node record,
16,000 records a second at 60 nodes and 120,000 at 180, where the store saturated before it was tuned. We estimate the limit at about 100 nodes.

1,000 nodes would be 17 cells of 60, each with its own store. A room never leaves its cell, so no commit crosses cells. The backend picks the cell when it signs the room's first
token, and gives the client that cell's URL.
