# Where the time goes in a store's stall, a second fault and a relay

Several targets for small clusters were missed without a known cause, or had old figures. [The current ones](../../docs/performance.md#a-stalled-store-second-faults-and-relays) are in the manual.

## A stalled store

**CPU time.** The busiest second took up to 1.64 times the steady CPU time. The calls between nodes rose from 136 to 550 kB a second with the votes, and to 780 once each node also polled all of its standbys for one that could claim.
A vote's reply already tells whether its sender has the store. A node now polls only one peer a second unless some reply says so. The calls peak at 610 to 620 kB a second, and the CPU time at 1.33 to 1.49 times. The runs before and after were not alternated.

**"Steady after 18 s"** had two causes, and neither was the stall.

- The report took the pause to end at its start, because the runner undoes that fault in another task. That was 6 s. Client faults had the same error.
- One second, 12 s after the stall, has 275 kB more store traffic. All other counters are back 1 s after the stall.

**A wrong guess.** That second is 30 s after the nodes' start, so we blamed the refresh of their records, and gave each node its own interval of 20 to 40 s. The burst stayed, so that change has no measured gain.
A run without any fault, with 2 nodes and 300 people, has it too: 82 kB at 30 s, and nothing at 60 s. That is one node's scan of all logs for records without a checksum, which runs once in a store's life. A new store could skip it.

## A relayed client

Two clients' histories, at a round trip of 70 ms:

| Step | ms after the fault |
| --- | --- |
| The client reports 500 ms of silence, the owner confirms it for 200 ms, and the standby closes the link | 716; 915 |
| A new WebSocket carries the `hello` | 921; 1,047 |
| The owner's `welcome` arrives through the tunnel | 992; 1,221 |
| A new transport has connected | 1,145; 1,364 |
| Video has its keyframe | 1,257; 1,470 |

The two waits and about seven round trips leave no way to 1 s. Shorter waits would [relay clients that only lack CPU time](relay.md). A tunnel on the standby's link would save two round trips, which is not enough either, and needs a new message.

## A second fault

When an owner is paused 1 s after it has taken a room, its clients are still linking to the new standby. In one run, the median client needed 539 ms until it had negotiated, and 297 ms more for its media.
An earlier link would compete with the first fault's restore, which is why [links are paced](standby-link-pace.md).

## The slowest restore of `zone-power-loss`

We had suspected a slow election for one restore of 2.5 s. In a run with 2.34 s, the store was back after 0.6 s, as in the others, so **that guess was wrong.**
The slow rooms have lost both replicas, which this scenario allows because its nodes have no zones. They are claimed as `lease_lapsed` when a client's search reaches a live node, and that run's last claim came at 1.65 s, against 1.15 and 1.22 s in the others.
The further 0.7 s fit a cold resume after a redirect, but that run's histories were not kept.

## Joins in `reference-restart`

One node gets 160 joins a second for 5 s. It admitted all of them for 3 s, then 148 to 152, and then 123 to 131, and reported an overload of its processors at 4.9 to 5.3 s for 1 to 2 s. That overload caused the run's pauses of video.
The rooms' media alone then takes 20 of the 32 cores, 13 of them in the load generator. Joins [wait for spare CPU time](../../docs/placement.md) by design, so the p99 is that of a saturated machine.

## Timers

We looked for rules that the budget or the relay has made needless. The best candidate was the 20 s after an `unreachable` move. The budget's backoff starts at 4 s and ends at 32 s, so it would neither stop two clients from moving a room back and forth, nor let an absent session expire.
We tried no deletion, and `internal/cluster` still has about 130 timers against the 77 of 0.3.0.
