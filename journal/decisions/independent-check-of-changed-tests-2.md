# A second independent check of changed tests

A test that is wrong must be replaced with one as strict. A model that wrote none of the changes read the changes and deletions of tests, scenarios, checker rules and assertions of the two simulators
between f3e97cf2 and this entry. Pure additions and renames are omitted below. [The first check](independent-check-of-changed-tests.md) covers the time before.

## Weaker, and restored

| Change | What it stopped checking | Now |
| --- | --- | --- |
| The tests of the shadow checkpoints were deleted | That the mirror survives lost replies, late copies and a standby that loses its state, and that a closed room drops its keys. The simulation of moves only lost requests | `internal/forward/mirror_test.go` and `TestLateMessageChangesNothing`. 200 seeds pass. They detect each of four faults that were put into the mirror |
| The test that replaced the known issue of two replicas without the store named four of the model's checks | Cost and recovery. A misspelled name would have passed too | It requires all checks, which pass |
| `TestCommonOverloadStillFillsANewZone` accepted any number of moves | Their pace | Exactly 2, because the sources now share the budget. It was 8 |
| `tests/promises` ignored a second keyframe with the same number and another payload | That duplicate, also in runs with one layer | Only with `-simulcast` |
| The new fault test `large-room` got fewer microphones | Nothing required that a client still gets a selection | `assertAudioSelected` |

## Weaker, and open

**A large rise of the output is shed later.** `TestRiseOfTheOutput…` required shedding after 800 ms, and now a reduction of the cameras after 600 ms and shedding after 1.4 s.
The reduction is documented, but its cost was not. In that test's model the link carries 35% of the output, which no reduction reaches:

| Controller | Sheds at | Loss from 0.7 to 1.3 s |
| --- | --- | --- |
| f3e97cf2 | 0.6 s | 31% |
| Now, with cameras that follow their limit | 1.4 s | 52% |
| Now, with cameras that ignore it | 1.4 s | 68% |

The controller then got [a rule for such a surge](camera-reduction.md#costs), and the test its original limit. Known issue M23 is what remains.

| Change | What is lost |
| --- | --- |
| `large-room` went from 56 microphones that join in 1 s to 52 people with 18 that join in 3 s, at half the packet rate, after it had failed on two saturated cores | That burst of joins, which known issue M2 covers. The first workload passed its one run here, on three busy cores. `lecture-crash` is heavier than either, but is not in CI |
| `lecture.test.js` requires at most 12 playing microphones, and no longer exactly 12 | Little: an overloaded node may shed them. It still requires 12 negotiated tracks and the speaker's tone |
| `full-link` is unchanged, but relief now starts after about 10 of its 12 s | It hardly shows the pace at which rooms leave. `TestNodeThatShedsHandsOverEvenPinnedRooms` fixes the start between 8 and 10 s, and the model's `long-full-links` has such moves |
| A target checks its load when it accepts an offer, and no longer when it claims | An owner of 0.3.0 makes no offers, so an upgraded target takes its rebalanced rooms unchecked, as one of 0.3.0 does |

## Justified by a documented rule

| Change | Rule |
| --- | --- |
| Check 26 allows two recorders in the store | Only while one has asked for its successor. The recording test gained two assertions: the recorders overlap, and leave no gap |
| The checker expects no packets of a track outside an announced selection | [Large rooms](../../docs/large-rooms.md). A selection must be full, hold subscribed and unmuted tracks, and be in a room that has had over 50 sessions. A track that leaves it counts as playing for the same margin as after an unsubscription. The checker does not judge who is selected, and still accepts `room_full` above 100 sessions |
| A packet may come through two nodes | Only around a recorded move of its publisher's transport. A subscriber must still get it once, and a moved video must now be complete |
| Webhooks may lack `muted_by` | Only in a run that starts before the finalization |
| A message's audience depends on the groups | With no assignment the rule is the old one |
| The simulator's count of moderation events omits assignments of groups | One such event changes many sessions. The other counts must still be equal, and `checkConfirmedGroups` checks the assignments |
| The overload model allows a room a second move, also in its last seconds | Only a `return` to the node that it left, or to another region. The larger allowance for the watches applies only to the new `noisy-links` |
| Other nodes leave a room to its standby for 1.5 s, instead of 0.3 to 1.3 s | [One head start](../../docs/ownership.md). The tests fix each case to one tick |
| The tests of rebalancing's rounds and of its share of the buckets were replaced | [Targets accept offers](../../docs/placement.md#planned-moves-for-load). The new tests limit the load and the handshakes of all sources together |
| `oversized-room` has 49 people at 200 packets a second on one core, and the answer's timeout is tested with 49 tracks instead of 78 | A room of over 50 negotiates only a selection |
| A transport may take 1,300 bytes more | A downlink has grown by 32 bytes. The measured 123,446 and 71,706 bytes exceed the old bounds |
| Three tests of known issues were deleted | Each issue is fixed, and has a test of the opposite result |

The split of the checker's room changed no rule: without receivers and comments, its lines differ only in names and wiring.

## New tests that use real time

They ran on three cores of a machine with a load of 30 to 150. The moving transport's tests in `tests/clients` passed 10 of 10 runs.
The new browser tests in Chromium passed their 4 to 6 runs each, those of `tests/admin` and `tests/recording` 5, those of `tests/upgrade` 3, and the fault tests `lost-region` and `moving-transports` 6.

`large-room` failed in one of those 6 runs, in which a stress test under the race detector shared its cores. Its clients fell 770 ms behind, the node dropped late packets, and the room was evacuated before its crash.
That is known issue M2, and the test is unchanged. Alone on those cores, all 26 scenarios passed, and its clients were 17 ms behind (p99).

Two tests of `internal/forward/takeover_test.go` failed in one of 8 runs under the race detector, one with keyframe requests and one without a pin, at about the time of a 17 s stall of the machine. About 350 more runs of each passed, so a lack of CPU time was not the cause.
Stopping the process reproduced both symptoms: for 0.6 s never, and for 1.5 s in 3 of 6 runs of that file's tests. A node drops video that has waited for 750 ms, and these tests' cameras send no keyframe then.
Their engines now keep that video, and the assertions are unchanged. With a stop of 1.5 s about every 2 s, 175 of 176 runs pass. The other lost packets right after a move, which was not examined.
