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

## Changed tests
Nearly every failure had one cause. A node that stalls for 260 ms loses its rooms, as it should, and the test assumed that they were still on node 0.

| Test | Failure | Change | Why it is as strict |
| --- | --- | --- | --- |
| 13 scenarios of `tests/faults` | The fault hit node 0 after its rooms had left | It hits the `busiest` node | That is node 0 in an undisturbed run |
| `assertAllRestored` | It expected a restore of every participant | It expects exactly one of each participant whose last welcome came from the faulty node, and at least the mean number per node | Undisturbed, that is everyone. The test logs the count. `lost-region` keeps the former rule |
| `change-storm`, `large-room` | Each had failed while the other's clients joined on the same cores | They run beside no other scenario | Workload and checks are unchanged |
| `TestFaultsFindTheirNodeByRole…` | A sample was 10 ms late, so the steady rate covered one interval, which had no store traffic | The first fault comes at 4 s instead of 2 s | The assertions are unchanged |
| `TestQualityOfASessionOutlastsACrash…` | It killed node 0 after the room had left | It kills the owner, and requires the count of moves to rise | It is stricter |
| `TestMediaKeepsASessionWithoutSignaling…` | A client without signaling cannot follow a move | One node | The assertions are unchanged. The mute no longer waits for a standby, which other tests of the package cover |
| The tests of pion, GStreamer, aiortc, invalid messages, clients that do not read, and the order of connections in `tests/clients` | A raw socket was sent away by a move | One node | Their sockets never used another node. The SDK clients beside them no longer have a standby |
| `TestClientsThatReadSlowlyOrNever…` | The same | One node, beside no other test | The room can no longer leave the process that has the memory limit |
| `nonces.test.js` | A move replaced the connection whose counters it compares | One node | Its clients had no standby |

## Changes of the scripts
| Change | Reason |
| --- | --- |
| Temporary files are in `/dev/shm` | The probe's `fdatasync` took up to 394 ms beside compilers, and a store member waits as long |
| `RAPID_SEED` is fixed | The property tests of ten packages drew new cases in every run. `.ci/fuzz` now does that |
| The browser bundle is built before any Go code | It rewrote files that a concurrent build embeds |
| Downloads are repeated | One failed request ended the run |
| A job ends after 25 minutes, with its processes and goroutines listed | A browser job had no timeout |
| The output ends with the first errors of each failed log | The end of a log had only the servers' output |
| `Process.Pause` waits until the process has stopped | SIGSTOP is asynchronous |
