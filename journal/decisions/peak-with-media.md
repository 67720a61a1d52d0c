# The peak with real media at 22e1635

**With real media on shared machines, the cluster does not survive its design size.** It keeps every saved change, but about 15 s after the second crash it collapses, and it had not recovered 85 s after the last fault.

## Method
One run: 60 nodes in three zones and five store members, each on its own 8-core virtual machine, with TLS. A third of the clients shared their node's machine, and the rest had 60 more.
45,000 people joined 6,000 rooms of 2 to 40 within 60 s, on links of 30 to 150 ms with up to 2% loss. Every stream had its real rate, and fewer cameras and microphones were on than in the field load: 7.7 million packets a second.
The test bed is harsh. 15 of the nodes' machines and 24 of the clients' lost over 15% of their CPU time to their hosts, and a link ends at about 230,000 packets a second. So the trigger was the test bed's: the links of 13 nodes filled. The amplification is the product's. [The overload model](overload-model.md) has its causes, and the scenario `store-stall` shows it on one machine.
Reports exist for 26,700 people; the other generators were still checking, or started late.

## Where the time goes
The limit is that of today's design on these links. Restores are per person, in seconds. Where a cell has three figures, they are the median, the 90th percentile and the last of the generators.

| Phase | Limit | Measured | Why the last were last |
| --- | --- | --- | --- |
| Joining, until a generator's rooms have all media | 60 | 61.1; 63.0; 136 | The last six of 180 were on machines that lost 19 to 54% of their CPU time, and their rooms kept moving |
| One join, p50; p99 | About 6 RTT: 0.2 to 1.0 | 0.67; 2.0 in the median generator | |
| First crash, at 15 s: p50; p99 | 0.15; 0.37 | 0.27; 0.62 | Waiting for media on the poor links: 0.12 detection and 0.5 media |
| A pause at 45 s: p50; p99 | 0.38; 0.60 | 0.44 to 0.52; 7.6 to 8.9 | Audio was back in 1.1 s; video waited as the collapse began |
| A pause at 60 s: p50; p99 | 0.38; 0.60 | 7.7 to 12.6; 46 to 102 | The collapse |
| A zone of 15,000 people is lost at 110 s: p50 | 0.38 | 12; 21; 28 | The collapse |
| The same: p99 | 0.60 | 60; 94; 95 | |

| Share of the machines' CPU time | Computing | Kernel, mostly sending and receiving | Disk | Withheld by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| Nodes' machines before the faults | 30% | 26% | 0% | 13% | 31% |
| The same, during the collapse | 44% | 30% | 0% | 12% | 14% |
| Store's machines before; during | 5; 8% | 10; 13% | 1% | 20; 14% | 64% |
| Clients' machines before; during | 31; 33% | 21; 20% | 0% | 14; 13% | 34% |

The rows include the generators and the links' own processes. The median node used 1.8 cores before and 3.0 during the collapse, while it forwarded less. The machines were busy with coordination, not with media or disks.

| | Before any fault | During the collapse |
| --- | --- | --- |
| Room moves a second | 25 to 40 | 100 to 290 |
| Network traffic of the median store member | 3 to 5 MB/s | 50 to 120 MB/s |
| `work stuck` on the agent, which stops the heartbeats | 0 | 857 times |

In all there were 28,700 moves of 6,000 rooms and 3,500 suspicions, and 40% of the packets were lost.
**Held:** 482,922 resumes kept their session, nobody was seen to leave, and all 44,563 acknowledged changes that were checked survived, in one order.
**Violated:** media after a fault, presence and final agreement (checks 3, 5, 8 and 19); 101 of 1,690 collisions took over 5 s; and check 17, "no offer is lost", 9 times, whose details were not kept.

## Other runs
- **All clients on their nodes' machines,** which were then 85% busy: 4,974 `unreachable` moves of 1,592 rooms before any fault, nearly all for clients on the slowest third of the machines. It never settled. The Go SDK panicked once.
- **A full link:** one node with the field load of 800 lost about a fifth of its packets, audio included, and never reported overload. Its lease lapsed, and 121 of its 126 rooms moved to the only other node, whose link filled too.
- **Growing a nearly idle cluster,** with up to ten nodes per machine, one run each. 240 nodes were added at once in the last step.

| Nodes | 60 | 120 | 240 | 360 | 600 |
| --- | --- | --- | --- | --- | --- |
| Acknowledgement p99, ms | 110 | 88 | 292 | 422 | 1,718 |
| `rsfu room ban` in a new room, s | 0.4 to 0.6 | 0.6 to 0.7 | 0.7 | 1.4 to 1.7 | 3.1 to over 5 |
| Cores per node | 0.1 | 0.1 | 0.1 | 0.1 | 0.3 to 0.4 |
| Suspicions without a fault | 0 | 0 | 0 | 227 | 7,000, and still going after 40 s |
