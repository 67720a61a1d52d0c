# Sessions had no owner for seconds after overlapping faults (partly open)

**Found by** [long runs of `tests/promises`](../decisions/independent-check-of-moving-transports.md#failures-that-remain), with up to 14.7 s, and by `groups --seed 4404`. Nothing was lost.

**Why no test showed it.** The simulator's random faults had only to converge after their end, and its lasting faults to be served after 25 s.
`sim.RunOverlappingFaults` now starts two to four faults within up to 3 s of each other, on 3 to 6 nodes. It aims them at a room's owner, its standby, its region, a client, and the next node whose claim commits.
It measures each client's longest time without an owner that can commit, from the start of the last fault.

## Causes

Each rule waited sensibly for one fault, and the waits added up.

| Cause | Fix |
| --- | --- |
| The owner of a claim whose reply was lost offers the room to one peer a second. Without the store it still listed the dead peers, and it offered only rooms that its watch had delivered | It skips suspected peers, and includes the claims of which a peer has told it |
| Other nodes redirected to that owner. Its client did not suspect it, because it held the `hello`. So no node had a waiting client, and the room stayed until the sweep, 5 to 6 s later | No node redirects to an owner whose lease is 2 s old. It holds the `hello`, and may claim |
| An activated standby without the store gave its clients media, so they dialed no third node for 4 s, and that then left the room to the standby for 1.5 s | The standby asks a peer that has the store to claim |
| An owner waited 2 s before a relay for a client that had been silent for 3 s, in case it was still dialing | The time in which its packets have arrived counts toward that, and 1 s suffices at a node that hears nobody |
| A client did not suspect the standby that had activated, so a third node redirected it there, and did so again 500 ms later, just before the suspicion | It suspects that node after the wait for its `welcome`, and redials a redirecting node only when it can name a suspect |
| A retiring replica counted as serving the client | Only a replica of the highest epoch does |
| A client that had to repeat its tunneled `hello` counted as slow, and waited 3 s | That `hello` restarts its wait |
| A client's packets reached the owner for a moment after an outage, and then the owner was cut off. It kept that transport for the tunneled client, and replaced it 4 s later | A sender keeps it only if a packet has arrived within 1.1 s |

The run with 14.7 s had the first two: a region was dead, the standby lost the store just after its claim, and the other nodes redirected to it. The last 7 s were a stop of the whole store.
The dead region's leases also made the lateness look common, which defers a claim from an isolated owner from 2 s to 4 s. Its logs were not kept, so this rests on simulated runs with the same faults.

## Gain of each change

1,000 seeds each, in the simulator. Each row after the first two lacks only the named change.

| | Seeds over 5 s | Without an owner: p99; max | Without media: p99; max |
| --- | --- | --- | --- |
| No change | 51 | 7.4; 10.5 s | 5.4; 8.7 s |
| All but the last | 14 | 5.1; 7.3 s | 3.8; 4.9 s |
| Offers of a lost claim | 15 | 5.3; 7.3 s | 3.9; 4.9 s |
| No redirect | 16 | 5.6; 7.3 s | 4.0; 6.5 s |
| The activated standby's request | 17 | 5.3; 7.3 s | 3.8; 4.9 s |
| The wait for a dial | 28 | 6.3; 8.3 s | 4.2; 5.9 s |
| The client's suspicion | 24 | 6.0; 21.0 s | 4.4; 6.0 s |
| The retiring replica | 14 | 5.1; 7.4 s | 3.8; 4.9 s |
| The repeated `hello` | 14 | 5.1; 7.3 s | 3.9; 4.9 s |

The last two rows gain little over these seeds, and 2 to 3 s in the single seeds that showed them. With every change, 19 of 1,200 other seeds exceeded 5 s, and the longest took 6.3 s. Over 5,000 more, the p50 was 0.6 s, the p90 3.1 s, the p99 5.3 s and the maximum 21.3 s.

**A wrong first fix** granted another tunnel after 200 ms to any client whose last message was tunneled. It would have moved a client without CPU time from relay to relay, so only the first message counts.

One seed also sent a notice to an empty address, because its recipient had left between two steps. Such a notice is now dropped.

## What remains

This is known issue O42.

- An owner keeps its rooms for 2 to 4 s after it has lost the store. If its standby is dead or unreachable, a new link or a relay follows that.
- An activated standby that has lost both the store and its peers can ask nobody, and its messages keep its clients' search slow. Stopping it would lose the links that restore media at once after [a store outage of a sole survivor](only-survivor-in-a-store-outage.md).
- A client whose media flows dials no third node for 4 s, because [that search once overloaded a large cluster](../decisions/search-budget.md).
- The seed with 21 s had a room that had just moved as `unreachable`, to a node that its peers and then its clients could not reach. That fits the 20 s in which only a standby may move such a room again.

**Tests.** `TestRoomsAreServedSoonAfterOverlappingFaults` bounds the distribution. Each fix has a test in `cluster/lostclaim_test.go`, `reachability_test.go`, `replica/relay_test.go`, or the protocol traces `silent-new-owner` and `redirect-to-silent-owner`.
