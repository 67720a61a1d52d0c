# An independent check of changed tests

A test that is wrong must be replaced with one as strict. A model that wrote none of the changes read every test, checker rule, scenario and assertion of the two simulators that changed or was deleted
between 1fc931e and this entry. That covers the relay, the overload controller, the planner, H.264 and attributes. Pure additions and renames are omitted below.

## Weaker, and restored

| Change | What it stopped checking | Now |
| --- | --- | --- |
| The reports of ended sessions and refused joins were deleted with their four tests | That a client at a drained node gets its final error. The tunnel does that, but no test showed it | `TestClientThatReachesOnlyADrainedNodeGetsItsFinalError`, on real processes. 20 of 20 runs passed on a busy machine |
| The overload model accepted any move from a node that had ever been overloaded | That `full-links`, the model of the release's collapse, moves no room from a healthy node. It passes without the exception | Only `long-full-links`, which needs 7 such moves, and the new `small-links-zone-pause` have it, and only for the reason `evacuation` |
| The simulator accepted every transport that was discarded with `no_media` | That a working transport is never discarded | It needs a partition of that client's media, or a fault in the last 5 s. Of 72 such discards in all seeds, 70 had that partition |
| The shedder's tests were deleted | That late audio is dropped only if shedding video is not enough. Dropping it always, or after a single stall, passed the tests of overload | `TestLatePacketsAreDroppedOnlyIfSheddingVideoIsNotEnough`. Drops can still begin one batch earlier than before |

## Weaker, and open

| Change | What is lost | Listed in |
| --- | --- | --- |
| The planner decides every takeover from a running owner | A full, overloaded or stalling node that cannot call the owner neither relays nor claims, so its client has no media. The guarantee gained that exception. Its test fails on 1fc931e, where the node claims | Known issue O34 |
| Relocation was deleted | A client that reaches only nodes of 22e1635 gets no media from an upgraded owner. The changelog said so, and the guarantee now does | Known issue O35 |
| The relay's guarantee gained further exceptions | A node without the store knows no owner that started later, which is no worse than before. A recently overloaded owner delays and rations relays, where it used to move the room. The guarantee states both | Known issue O36, and [the relay](../../docs/relay.md) |
| The checker excuses the gap of a return from a relay, after `block_node` or any partition from clients | That a client has no outage later than 5 s after the fault. The excuse covers only the margin around the return | Known issue M22 |
| The checker accepts announced pauses of audio | Before, nothing excused missing audio. Shedding is the design, and an unannounced gap or fewer than three playing tracks still fail. But a node that paused audio and kept video on a small link would pass | [The checker's limits](../../docs/checks.md#limits) |
| `exceeds_node` in `oversized-room` | Any announced pause passes in that room, for any time. Its 24 neighbors are checked as before. The scenario failed check 19 without it, as a known issue | The same |
| Shed audio counts as paused, not as lost or as a gap | The report's audio loss and gaps are not comparable with earlier ones, unless nothing was shed | [The measurements](../../docs/checks.md) |
| Rebalancing needs no token of the cluster's budget, and a round moves 500 clients instead of 8 rooms | Two tests follow the new limits. Only each target's bucket and each room's interval now bound rebalancing. It was no guarantee | [The move budget](../../docs/ownership.md#the-move-budget) |
| The limits on a transport's memory rose from 121,000 and 70,000 bytes to 123,000 and 71,000 | The values grew by 230 and 210 bytes, to 120,790 and 69,050. The first limit was within the noise, and the second was not. This is no fault test | |

## The rule is gone

| Tests | What covers their promise |
| --- | --- |
| Relocation: candidates, attempts, verification, backoff and the claim request, and `TestRoomMovesForOneClientThatCannotReachItsOwner` | The `relay_test.go` of `tests/clients`, `internal/cluster` and `internal/room/replica`. `TestRoomsAreServedWhileFaultsLast` still requires media for every client after 25 s, with the same faults and seeds |
| Six tests in those files about the standby's head start, expiry and reversal | They moved to `headstart_test.go` and `waiting_test.go` |
| Known issues O11, O14, O18 to O21, O27, O28, O30, O32, M1 and M20 | Each is fixed or had relocation as its cause, and has a test of the opposite or of the relay. O16 remains, with a new test |
| O22 | The room no longer moves. Signaling still stalls on such a path, as the [manual](../../docs/deployment.md#paths-with-a-small-mtu) says |
| The room's shedder, and its reading of the process's CPU time | `internal/rtc/overload`: stalls are no overload, the delay stays under 700 ms, and video returns every time |
| `TestClientsReportsTakeNoRoomFromAnOverloadedOwner` | An owner that hears any client keeps its rooms, overloaded or not. A small room may now leave an overloaded owner that is late with probes |

## As strict

| Change | Why |
| --- | --- |
| The partition test counts only the previous owner's packets | That node now relays the new owner's. The test also requires that the counter has been positive. The tests of a confirmed mute still count all packets |
| A starved node may lose packets instead of delaying them | It tests the load tool's fault, not a promise, and a moved room has no delayed packets |
| The standby replays 80 ms of audio, and offers the rest for a NACK | The test requires the same packets in the end |
| The checker counts a relay as the recovery from a partition | Media must return as it must after a move |
| O29's test expects other failed checks | The same fault. Media is now within its limit, and CPU time is not |
| The simulator no longer expects an `unreachable` handover among random faults | The test of lasting faults requires one |
| The largest commit omits receipts and recent messages | Those need the finalization, whose largest snapshot has a test of its own |
| The browser's simulcast test expects two layers instead of three | The middle one is omitted, and the test also requires its return |
| The test of a probe after a stall has 30 phases instead of 10; the hedging tests lost their exception; D3's test damages a deletion | Stricter |
