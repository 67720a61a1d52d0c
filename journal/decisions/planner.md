# One planner, relief, and the pace of joins

## Problem
In [the first run of the peak](peak-runs.md), one node's rooms went to 6 or 7 nodes and filled their links. A lost zone gave one survivor 113 rooms and another 6. When the zone returned, no room moved back for 20 s.
Nothing moved a room because its node was overloaded. Rebalancing moved at most 8 rooms per node in 4 s, skipped pinned rooms, and shared a budget of 300 moves with the faults.

Three functions of the agent chose planned moves, each with its own test of the target. `internal/cluster/planner` now makes these choices from one snapshot, and holds the budget. A node that takes a room from a running owner asks it too. Five such takeovers had four different conditions, and now share one.
It also chooses the targets and the pace of a drain.

## Relief

| Choice | Alternative | Reason |
| --- | --- | --- |
| The excess is what the node does not carry | A fixed number of rooms per second while it sheds | The shedding ends seconds after its cause, so the node would empty itself |
| The standby only if it stays near the mean | The standby wherever the room fits | A node has no measured limit until it has met it. In `full-links -for 12s` on 30 small nodes, the first rule made 38 moves and left clients unserved at the end, and this one 26 |
| Any node nearer to the lowest utilization than to the mean | The least utilized eighth | 40 overloaded nodes would all choose the same 3 of 20 empty ones |
| Only nearly empty targets while half of the nodes are in trouble | No such rule | In `small-links-zone-pause`, 20 rooms moved between full nodes, and 34 moves were refused and cost a new epoch. With it, 0 to 2 and 0 to 5 |
| A failed attempt does not protect a room for 30 s | As in rebalancing | 1 or 2 of 20 nodes stayed overloaded after the zone had returned, because all of their large rooms had been tried |
| A move to a node below 0.6 times the mean needs no token of the cluster | A larger bucket | Such a move cannot overload its target, and a returning zone needs hundreds at once |

We first let every decision use a node's measured capacity. After a zone's loss, the 40 survivors have learned half of the configured capacity and the 20 that return have not, so rebalancing would have filled those to twice the others' load.
Utilizations therefore refer to the configured capacity, and the measured one only limits what a node gets.

In the model's `small-links-zone-pause`, with 30 nodes and 3,630 clients, about 15 survivors shed while the zone is away. None does from 4 s after its return on, with seeds 1 to 3.
At full size all 40 survivors shed, and none does from the fourth second on, after 384 moves. No room moves between full nodes.

`full-link` on real processes, one run on 4 shared cores: the node began to hand rooms over 3 s after its link was halved, 5 of 8 rooms had left after 5.3 s, and no other room moved or lost a packet.
That was with 2 s of shedding as the trigger. The engine now reports a full link only after 5 s, which then counts at once, and a lack of CPU time counts after 3.5 s.

## Partners
With 8 partners, of which 6 are in other zones, a node's failure adds 17% to each. With 16 it adds 7%, for 800 more heartbeat datagrams a second.
We tried 18. The model's small nodes have 14 rooms, so each new standby then opened a feed to another node, and the calls per client in `crash` exceeded their limit.

## A second fault
In `second-fault`, an owner stops 1 s after the previous one. Its standbys were still on that node, because an owner read the leases only once a second. It now reads them as soon as it suspects a partner.
One run each, on 4 shared cores: the slowest restore fell from 1,295 to 915 ms, and 17 claims by a lapsed lease became claims by the standby.

## Joins
A join waits at its room's owner for a token, whose rate follows the CPU time that the last 500 ms left unused. A threshold of load was the alternative, but 110 joins a second cost almost a core before any of their media is measured.
A node without spare time still admits some, so that a student who reloads a page gets back into a running class.
The first version admitted at least 50 a second while any CPU time was spare, and 10 otherwise. Shedding frees CPU time, so in `join-overload` the node grew from 272 to 790 people, and kept its video paused for 21 s.

With the rate from the spare capacity, it stopped at 537 people. The running classes lost no packet, their delay's p99 was 41 ms instead of 390, and 70,000 packets were paused instead of 3.1 million. Each is one run on a shared machine.
The cost: the 272 people who join that node of 2 cores within 4 s had a p99 of 4.6 s instead of 0.26 s, and the others waited for up to 37 s, until the load had left.

A join that would wait over 3 s gets `no_capacity`, and not `retry` with a delay. After `retry`, both SDKs try other nodes at once, which only redirect them back.

In [the second run of the peak](peak-runs.md), nodes with a falsely learned limit refused some joins for minutes. Only a room's first 30 s now allow a refusal. After that a join is admitted within 3 s, even if the node then sheds video.

## Offers, returns and lasting causes

The fourth run of the peak moved 363 rooms before its first fault, had 433 claims with the reason `reclaim`, and refilled a returned zone with 835 of 2,000 rooms in 20 s. Its logs showed why:

- Three nodes on starved hosts gave away 122 rooms before the first fault, but 18 others gave away rooms too, after overloads of a few seconds.
- The reclaimed rooms had the same sizes as the moved ones, so they were failed moves. A target checked its load only after every client had connected to it, and refused silently. The owner then needed a new epoch, and the clients a second handshake with their old standby.
- The refill ran at 60 to 80 rooms a second for 8 s, and then at 40, which is the refill rate of 20 targets' buckets.
- The returned nodes shed media with 40 to 60 rooms, where they had carried 105. They had got arbitrary rooms. On that test bed, a third of a room's clients share a host with its first node, so a room costs more on any other.

| Choice | Alternative | Reason |
| --- | --- | --- |
| The target accepts an offer before any client connects | It answers the claim request with a refusal | That would save the epoch, but not the handshakes. With reservations, the pairs of sources and targets, their rotation, the rounds on the wall clock and the second check all go |
| An acceptance is another one-way call | A reply to the call | No driver changes, and the owner keeps no state for an offer |
| Displaced rooms return | Any rooms fill the node | The previous placement is known to fit and honors the tokens' pins, and nobody whom the failure spared is disturbed. The cost is a second, planned move for the same people |
| Only for 30 s after the node's recovery | Whenever it is below the mean | In the rolling restart of `TestPeakStaysBalanced`, 1,424 rooms returned for small differences |
| A return does not delay the room's next move | 30 s, as after other moves | A node whose rooms had all returned could not pass on any load when it inherited more, and stayed above 1.3 times the mean |
| Under common overload, targets stay below 0.8 times the mean | 0.8 times the source | In `noisy-links-zone-pause`, 13 rooms moved between survivors while half of them shed, and now 2 |

The budget did leak: a node saw the others' moves only when they completed, so each could spend the whole bucket, and the excess was forgiven. Each now takes only its share. Rebalancing leaves half of the bucket to faults, which also keeps its excess as a debt.
At first relief left that half too. In `long-full-links`, the takeovers had emptied the bucket, so two overloaded survivors moved nothing for 10 s.

The model had shown none of this, so it got links with dips, late and inexact shedding, and loss. With 30 nodes and 3,630 clients, seed 1:

| Fault | Before | After |
| --- | --- | --- |
| `noisy-links` | 17 `evacuation`, 5 `rebalance`, 2 `reclaim` | No claim |
| `noisy-links-zone-pause`, which displaces 140 rooms | 32 `evacuation`, 125 `rebalance`, 5 `reclaim` | 2 `evacuation`, and 140 `return` within 5 s of the recovery |
| The same at full size, which displaces 2,000 | 8 `evacuation`, 705 `rebalance`, and still moving 12 s after the recovery | 1,997 `return` within 6 s, and no other move. No node sheds from then on, and the highest load is 1.01 times the mean |

## Other findings of the peak

| Finding | Cause | Change |
| --- | --- | --- |
| Joins took up to 164 s although most nodes had capacity | Probably the pins: a node that shed for lack of CPU time refused each new room that a token pinned to it, and four did so during the joins. The results do not name the slow joins' nodes | It sends that join to another node |
| Owners discarded 670 transports in run 4 for an offer without an answer | The offer was late behind a full link | That shares the budget of relays |
| Two sessions had not resumed at the end of run 4 | Both had been discarded in that way, 28 and 31 s earlier, by nodes whose links stayed full. Why their next attempts failed is not recorded | The same |
| One violation of check 16 in run 1 | Not found. The client rolled back for a collision, and the checker had seen neither a crossing offer nor a reply. The history was not kept | None |
| Two of four real pauses in run 5 hit overloaded owners, whose rooms wait 440 ms or more instead of 260 | That wait also spared one node of 178 rooms three times in run 4, and another in run 5 | None |
| A lost zone's load spread unevenly in the first runs | In run 5, the busiest survivor had 1.26 times the mean load, and 1.19 times before the loss. In the model it has 1.12 times | A test of the model limits it |
| Each step visited every held `hello` | 2,000 cost 1 to 4 ms per step. At the peak, 99.8% of the steps during the zone's loss took under 10 ms | Above 256, only twice per tick |
| On 12 real nodes, the slowest restores after one fault were those of rooms whose standby was on a starved host | A standby changed only for a failure or a stall | One room a second leaves a standby that has been overloaded for 5 s, unless more partners are overloaded than have stayed free of it |
