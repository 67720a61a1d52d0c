# A third independent check of changed tests

A test that is wrong must be replaced with one as strict. A model that wrote none of the changes read every change and deletion of a test, trace, scenario, checker rule, simulator oracle, test support and CI script
between 15c6ba23 and this entry. Pure additions and renames are omitted below. [The second check](independent-check-of-changed-tests-2.md) covers the time before.
Where the verdict was in doubt, it put a defect into the product with `go test -overlay`. It ran no browser test and no scenario, so those verdicts rest on reading.

## Weaker, and restored

All four tests use a virtual clock.

| Change | What it stopped checking | Now |
| --- | --- | --- |
| The limit of the simulator's overlap runs rose from 12 s to 25 s (c24afef5), because one seed in 5,000 takes 21 s | Any gap below 25 s in 3% of the seeds, and any such gap of the media | The 150 default seeds have the limit of 12 s again. Their longest time without an owner is 6.3 s. Other seeds keep 25 s (known issue O42) |
| The test of known issue O13 allowed feeds without rooms | Everything about a successor. Its room had no committed batch, so every feed was empty, and the test passed with a working store too | It commits a batch, checks the feeds and the named standby, and has a control case with the store |
| A quarter of the cell simulation's seeds restore a backup, and skipped the check of convergence | Convergence in 50 of 200 seeds | They check it, unless every attempt at the restoration has failed. Without that condition, 5 of 1,200 seeds fail, because the map still has the lost store |
| The test of the first limit after a lossy switch kept only a lower bound | A limit above the link's capacity, and the case without loss | Both cases must be within 10% of 0.9 times the capacity, in 12 seeds |

## Weaker, and open

Each of these removes a failure that a stall of the machine can cause, or a difference between runs. A stricter form would fail at random.

| Change | What is lost | What still covers it |
| --- | --- | --- |
| 13 scenarios hit the `busiest` node, and `assertAllRestored` counts only its participants | A room that starts on another node, or moves without a reason, no longer fails that assertion. After a stall the fault may hit only a node's mean share. Undisturbed, the run is the same | Check 5, `store-outage`, and the tests of placement |
| Tests in `tests/clients`, `nonces.test.js` and `TestMediaKeepsASessionWithoutSignaling…` have one node | That invalid input or a client that does not read disturbs no standby and causes no move. A mute of a client without signaling in a room that has a standby | Other tests mute with a standby. None that we found sends such input to a room that has one |
| `moving-transport.test.js` compares the sending connection with that after the join, and no longer with the first | A needless replacement of the transport during the join | Nothing with a moving transport and a standby. Other browser tests require one transport without them |
| `change-storm`, `large-room` and `store-outage` run beside no other scenario | The load of other scenarios on the same cores, which no promise covers | Their workloads and checks are unchanged |
| `RAPID_SEED` is fixed | New cases in each run of CI | `.ci/fuzz` |
| The lossy-message test repeats its first message, and merges equal records | That the first one arrives, which is not promised, and that it arrives once | The checker reports a lossy message that arrives twice. The test still fails if a node relays without a permit |
| `tests/promises -groups` was added to CI and removed again | Nothing since 15c6ba23 | Runs by hand |

## As strict as before

| Change | Reason | Defect that it detects |
| --- | --- | --- |
| Check 23 expects `room.started` with event 1 | It is documented, and the rule requires it instead of only allowing it | Its own test has the history without it |
| The record-interval test accepts 20 to 40 s instead of exactly 30 s | That is the documented interval, which now depends on the incarnation | An interval of 10 to 20 s; no offset |
| The lost-claim oracle ignores tracks that changed in the 12 ms before the outage | A change reaches the forwarding table after its commit. The default seeds also pass without the margin | No recovery of a lost claim |
| The trace `isolated-region` has `cannot_commit` | A degraded node sends it. `late-store` and `isolated-owner` keep the heartbeat without it | A client that ignores the field |
| The overlap runs omit reconnects from the collision timer | Only these new runs do, and they limit reconnects themselves. The default seeds also pass without the exclusion | Not tried |
| The tests of a predicted takeover report clients instead of hedged packets | The product's trigger has changed. The three cases keep their results, and two are new | No prediction; no doubled first flight |
| A cut-off owner loses its rooms after 200 ms instead of 250 ms, and early silence is always reported (96d50b59) | The former time remains for a client with one link, and the former rule on busy hosts | An early move on busy hosts; none on quiet ones; one despite a client with one link; hosts that always count as quiet |
| A quarter of an upgrade run follows the finalization | A run can only get longer, and its required checks are the same | Not tried |
| `TestDeadStandbyCostsNoPacket…` counts 3 rollover counters instead of 4 | A Go client gets no advance packets. The count is exact, and the audit of nonces is unchanged | Not tried |
| The unit test of the browser SDK's vote was deleted, and half of the random moves vote by challenges | That code is gone. The challenges have an exhaustive test and one in a browser | The exhaustive test has its own defective design |
| Three tests of known issues were deleted, and that of a lossy switch has a heavier workload | Each fixed case has a test of the opposite result | Not tried |
| The audit of the wire lets an outdated number have two contents | Only with the new `-two-winners`, and only where the client rejects the packet. Nonces are still audited, now in both directions | Not tried |
| Browser tests pass `movingTransport: false` | That was the default. The test of the node's ICE restarts still requires a collision in each round | Not tried |
| A simulated client also gets RTCP from a node without a permit | The model is harder for the product | Not tried |
| `tests/promises` waits 1 s after it has started a recorder | Only with the new `-recorder-processes`. No fault then hits a recorder's first second, in which SIGTERM can end it with an error | Not tried |
| The first fault of `TestFaultsFindTheirNodeByRole…` is 2 s later; the quality test kills the actual owner; ports are reserved; `Process.Pause` waits for the stop; temporary files are in memory | [The assertions are the same or stricter](reliable-ci.md#changed-tests) | Not tried |

## A rule without a test

For 600 ms after a takeover, `downlink.allowsRepair` ignores the node's rationing. Without that exception every test of `internal/forward` passes, and `TestPrecautionsOfATakeoverDoNotDelayItsOutage` already did in the commit that added both.
An attempt to detect it by losing each packet twice measured the same 90 ms with and without the exception, so it was not kept.
