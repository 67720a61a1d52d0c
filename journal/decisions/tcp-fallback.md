# When the Go SDK falls back to TCP

**Problem.** A network that blocks UDP looks like an outage. The client must find TCP there, without making recovery from an ordinary outage slower.

| Option | Verdict |
| --- | --- |
| Rotate through the UDP and TCP candidates, 2 s each | The SDK already rotated UDP candidates. A TCP dial would block the control loop, and an outage that ended on TCP's turn would leave the client there. Not built |
| The same with 500 ms each | A slow link would fall back needlessly. Not built |
| Keep checking UDP, and after 500 ms probe the other paths beside it | Built. It also covers a switch between IPv4 and IPv6 |

A probe does not nominate its path. Otherwise a UDP probe on a network that blocks only incoming UDP would take the server away from a working TCP connection.

A rolling restart with every client on TCP lost 956 and 663 of about 40,000 packets on an overloaded 2-core machine, against 42 over UDP. We did not find the cause. On an idle 32-core
machine it lost 7, all at the start or end of a stream. Joins in that run took 661 ms at the median, which includes the 500 ms.

Such gaps were [miscounted](standby-and-handover.md#track-changes-during-a-handover). That run's history is gone, but in another over TCP, with 44 handovers, the earlier count gives 112 and the corrected one 0.
