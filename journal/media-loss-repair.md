# Loss repair under overload

**Problem.** With 1% loss per leg, 1.4 to 2% of packets stayed missing in an overloaded run. The cache held at most 1 s, so a NACK
that a backlog had delayed found nothing. A stall also inflates the measured RTT, which left time for one NACK within the 1 s timeout.

Packets missing of 10,000 after two legs, on a virtual clock with one seed (`simulateRepair` in `internal/rtpstream`):

| Loss per leg | Actual RTT | Measured RTT | 1 s cache and timeout | 2.25 to 3 s cache, 6 NACKs at most 300 ms apart |
| --- | --- | --- | --- | --- |
| 1%, 5% | 60 ms | 60 ms | 0, 0 | 0, 0 |
| 1%, 5% | 60 ms | 2.4 s | 2, 99 | 0, 0 |
| 1%, 5% | 1.2 s | 1.2 s | 195, 1,001 | 0, 0 |
| 1% | 2.4 s | 2.4 s | 196 | 49 |

The heap of a transport with a 150 kbit/s camera grew from 60 to 85 KB. Four generations of 750 ms hold less than two of 2.25 s would.

## Receive buffers

Datagrams that an unread loopback socket holds on Linux:

| Requested size | 120 bytes each | 1,200 bytes each |
| --- | --- | --- |
| Default | 256 | 92 |
| 1 MiB | 2,520 | 910 |
| 4 MiB | 10,082 | 3,640 |

A member of a 40-person room receives about 2,500 packets in 2 s, so the client's request went from 1 to 4 MiB. A worker also has 4 MiB,
which overflows in a 2 s stall above 1,800 to 5,000 incoming packets/s. It then depends on NACKs to the publishers.
