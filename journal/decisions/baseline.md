# The baseline

The tag `baseline` is commit `67178aaf4731f3c70a8f2814eb532006434f2644`: the first complete system, in which every move is a cold resume.
Later versions are measured against it.

Measured on 32 cores, with the same server code as the tag:

| Scenario | Result |
| --- | --- |
| `reference-crash`, 10 runs | Restore p50 439 to 553 ms, p99 508 to 626 ms, max 641 ms; 0 violations |
| `reference-steady`, 3 runs | 78,300 to 80,500 packets per CPU-second; 304 to 318 MiB; delay p99 4.3 to 5.2 ms |

The tag itself then ran six times on another 32-core machine, whose host was busy. Five runs had a p99 of 534 to 962 ms and no violation. In the
sixth, the virtual cores waited 261 s for the host in 31 s of wall time; restore took 13.5 s and the checker reported 116 violations. That history
was not kept, so their cause is not known.

The first attempt had 1,758 violations; see [media-restore-time.md](media-restore-time.md).
