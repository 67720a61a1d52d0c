# Redialing from a browser during an outage

**Problem.** The search redials each node every 500 ms, which is about 150 failed WebSockets in a 25 s outage. The first run of the outage test
passed with 1.1 s, which hid that Chromium delays new WebSockets by a random time that grows with the share of recent failures.

Ten pages, each cut off for 23 to 26 s by a relay that either ignored or reset its connections. Milliseconds from the end of the outage to the `welcome`:

| Redial | Connections ignored | Connections reset |
| --- | --- | --- |
| Always a WebSocket | 305, 558, 1850, 1885, 2454 | 962, 988, 1522, 1990, 2113 |
| After one that did not open, an HTTP request first | 188, 281, 364, 513, 1053 | 271, 496, 543, 575, 797 |

**Decision.** Probe with `fetch`, which is not delayed. It costs a few round trips, but only on a node's second and later dials. A content security
policy can forbid the probe, so one dial of each node in 5 s skips it. A longer redial interval was not tried: it adds itself to every restore.

**Background tabs** needed nothing more. Every heartbeat causes a step, so pings do not depend on timers, and the run clock ignores the time in which
the page did not run. A hidden tab of full Chromium, whose 50 ms timers took 1,001 ms, kept its one connection for 25 s. The suite's headless shell has no
tabs, so its test imposes the throttling on `setTimeout`.

## Unprobed redials blocked Firefox after the search got its budget

With the [budgeted search](search-budget.md), Firefox played again 1.1 to 3.1 s after the 25 s outage of the test, and 3 of 6 runs exceeded its 2 s. 22e1635 took 0.7 to 1.0 s.
A trace showed the cause: the unprobed dial of another node, opened during the outage, was still pending, and Firefox runs one handshake per address, whatever the port. The old search probably escaped because it dialed all nodes in the same phase.

| Rule, once a probe succeeds | Runs above 2 s, on two cores |
| --- | --- |
| Close the unprobed redials of the same host and port after 250 ms | 3 of 12. The test's nodes differ only in their ports |
| Close those of the same host name | 0 of 30; 0.1 to 1.5 s |

Chromium's video returned after 0.8 to 1.0 s instead of 0.5 to 0.6 s (six runs each, before this change). That was not traced; a silent owner is now dialed once a second instead of twice.
