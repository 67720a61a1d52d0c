# Making one run of the checks reliable

## Problem
`.ci/run` has over 80 jobs, with hundreds of tests on real time. It had passed four times in a row and then failed once, for [a bug of the product](../bugs/pinned-room-on-another-node.md).
We guessed that a run fails in 20 to 30% of the cases, through many tests that each fail rarely.

## Method
A loop ran the jobs with real time again and again, two or three at once on four cores, where CI gives each job four. More ran with `SCHED_IDLE` on a machine whose load was 50 to 140.
A cgroup freezer stalled processes at random. SIGCONT would have ended the pauses that the tests inject themselves.

| Stalls | What is frozen | How long | How often |
| --- | --- | --- | --- |
| Tree | Every process of the job | 100 to 500 ms | Every 3.5 s or 11 s on average |
| Single | One server, test, browser or generator process | The same | The same |
| Node | Every node with one name, mostly `node-0` | 300 to 500 ms | Every 8.5 s |

A probe with real-time priority on each of the four cores measured the machine's own stalls, and another timed `fdatasync`.

## Results
The guess was wrong about the cause. In 90 minutes none of the four cores stalled for over 49 ms, and most tests passed the injected stalls. The failures that need no stall were a port collision and a data race, both in test code. Reading found a second port collision.

| Failed jobs of all runs | No stalls | Tree | Single | Node |
| --- | --- | --- | --- | --- |
| Before the changes of the table below | 0 of 14 | 1 of 54 | 5 of 47 | 5 of 17 |
| After them | 4 of 136 | 2 of 58 | 0 of 18 | 1 of 6 |

The samples are small, and the two rows have different mixes of jobs. No job left a process behind. The four failures without stalls ran with `SCHED_IDLE` at a load of over 100: clients fell up to 800 ms behind, or nodes lost their readiness. None of the 59 runs without stalls at normal priority failed.
When a complete CI run started beside them, 5 of 8 further runs failed too, of `tests/promises` and two browser files. The other 32 of that series passed.

The packages with sockets or timers passed 6 runs with a stall every 0.4 s. `tests/promises -groups` passed 20 of 20 runs and was added to CI. It then failed 2 of 10 runs of another series, for a loss that the guarantees permit and check 8 does not, and was removed.

## Changed tests
Nearly every failure under stalls had one cause. A node that stalls for 260 ms loses its rooms, as it should, and the test assumed that they were still on node 0.

| Test | Failure | Change | Why it is as strict |
| --- | --- | --- | --- |
| 13 scenarios of `tests/faults` | The fault hit node 0 after its rooms had left | It hits the `busiest` node | That is node 0 in an undisturbed run |
| `assertAllRestored` | It expected a restore of every participant | It expects exactly one of each participant whose last welcome came from the faulty node, and at least the mean number per node | Undisturbed, that is everyone. The test logs the count. `lost-region` keeps the former rule |
| `change-storm`, `large-room` | Each had failed while the other's clients joined on the same cores | They run beside no other scenario | Workload and checks are unchanged |
| `store-outage` | Any stall of a node fails it, and other scenarios on its cores can cause one | It runs beside no other scenario | The same |
| `TestFaultsFindTheirNodeByRole…` | A sample was 10 ms late, so the steady rate covered one interval, which had no store traffic | The first fault comes at 4 s instead of 2 s | The assertions are unchanged |
| `TestQualityOfASessionOutlastsACrash…` | It killed node 0 after the room had left | It kills the owner, and requires the count of moves to rise | It is stricter |
| `TestMediaKeepsASessionWithoutSignaling…` | A client without signaling cannot follow a move | One node | The assertions are unchanged. The mute no longer waits for a standby, which other tests of the package cover |
| The tests of pion, GStreamer, aiortc, invalid messages, clients that do not read, and the order of connections in `tests/clients` | A raw socket was sent away by a move | One node | Their sockets never used another node. The SDK clients beside them no longer have a standby |
| `TestClientsThatReadSlowlyOrNever…` | The same | One node, beside no other test | The room can no longer leave the process that has the memory limit |
| `nonces.test.js` | A move replaced the connection whose counters it compares | One node | Its clients had no standby |
| `collisions.test.js`, the node's restarts | A stall caused a further ICE restart, for which the test changed the tracks again | It changes them once per round | Each round still requires its collision |
| `TestNodeWithAnotherKeyDoesNotStart` | The system chose a TCP port that another job used for UDP | It reserves a port | The assertions are unchanged |
| `turn.test.js` | The same for coturn | A port below the ephemeral range, free for both protocols | The same |
| `TestStandbyReportsItsClientsAsSoonAs…` | A worker of the pool ran the room that the test steps, which is a data race | The room is marked as scheduled | The same |

## What a stall still fails
These tests assert that nothing moves or is lost, which the product does not promise during a stall. We found no precondition that would keep them as strict.

| Test | Needs | Failed |
| --- | --- | --- |
| `store-outage` | No node stalls for 260 ms, or for 120 ms on quiet hosts, in 43 s (known issue M3) | 4 of 4 runs with stalls of single nodes |
| `large-room`, the demo | No move while clients join, or check 5 finds no fault for their `reconnecting` | 1 run each |
| `TestJoinThatTimesOutInAStorePause…`, `TestNoAudioIsLostWhenTheOwnerFails`, `moving-transport.test.js` | No further stall of a node beside the test's own fault | 1 run each |
| `TestRoomRunsInTheRegionOfItsToken…` | A minute in which not every node of the region stalls, because a stalling node gets no room | 1 run |
| `lost-region`, `repeated-restarts` | CPU time | 1 run each, with `SCHED_IDLE` |
| `TestPlannedMovesLoseNoPacketAndNeedNoKeyframe` | CPU time. Starved, the engine pauses video or a client changes its address | 0 of 66 runs with stalls alone; 6 of 8 series of 25 with `SCHED_IDLE` on saturated cores. Without the subscribers' feedback it still failed, so we kept that |

One run of `owner-unreachable-by-clients` showed a fault of the product: a stall of 350 ms moved two rooms to their standby, which was the node that no client reached.

## Changes of the scripts
| Change | Reason |
| --- | --- |
| Temporary files are in `/dev/shm` | The probe's `fdatasync` took up to 394 ms beside compilers, and a store member waits as long |
| `RAPID_SEED` is fixed | The property tests of ten packages drew new cases in every run. `.ci/fuzz` now does that |
| The browser bundle is built before any Go code | It rewrote files that a concurrent build embeds |
| Downloads are repeated | One failed request ended the run |
| A job ends after 35 minutes, with its processes and goroutines listed | A browser job had no timeout |
| The output ends with the first errors of each failed log | The end of a log had only the servers' output |
| `Process.Pause` waits until the process has stopped | SIGSTOP is asynchronous |

## Finds of the last full runs

| Test | Failures | Cause | Change |
| --- | --- | --- | --- |
| `TestLossIsRepairedOnBothLegs` | One full run, and 82 of 4,800 with the race detector on contended cores | It counted 4 retransmissions for 5 dropped packets. The node can send a late keyframe packet twice, and the copy then needs none | It drops that packet twice. The assertion is unchanged, and 0 of 4,800 failed |
| `TestJoinToClosedPortRetriesUntilContextEnds` | 1 of 50 beside other tests | The connection was reset instead of refused, probably because another process had taken the closed port | It dials a port that a connection holds |
| `simulcast.test.js` in Firefox | One full run, and 0 of 136 afterward | Unknown (O46) | It prints the page's connections |
