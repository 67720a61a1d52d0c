# Loss repair under overload

**Problem.** With 1% loss per leg, 1.4 to 2% of packets stayed missing in an overloaded run. The cache held at most 1 s, so a NACK
that a backlog had delayed found nothing. A stall also inflates the measured RTT, which left time for one NACK within the 1 s timeout.

Packets missing of 10,000 after two legs, on a virtual clock with one seed (`simulateRepair` in `internal/rtc/rtpstream`):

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

## Duplicates

**Problem.** At 80 ms RTT and 5% loss per leg, 3.4% of packets reached a subscriber twice. The node and its subscribers see the same uplink gap. With equal RTTs, their NACKs reach the node
just after the publisher's retransmission, which it has forwarded by then. Early repeats of a NACK were not the cause: on a virtual clock, handling this one case took 456 duplicates of 10,000 to 0.

| Option | Verdict |
| --- | --- |
| Delay the subscriber's first NACK | It slows every repair, and we do not control browsers. Not tried |
| Ignore a NACK for any packet younger than the last RTT | A browser's valid NACK arrives after about one RTT, and a stall inflates the measurement. Not tried |
| Record each packet's send time per downlink | It costs memory and a write per forwarded packet. Not tried |
| Ignore a NACK for a packet that arrived out of order less than the lowest RTT ago | Built. The flag fits in the cache entry's padding |

Two rooms of 12 for 20 s, about 148,000 packets, in three alternating runs on 2 contended cores:

| | Duplicates | Lost | Delay p99 |
| --- | --- | --- | --- |
| Before | 3.4, 3.7, 3.0% | 0 | 328, 487, 324 ms |
| After | 0.30, 0.23, 0.12% | 0 | 360, 344, 328 ms |

The needless copy was also redundancy: a packet that is lost on both legs now waits for the next NACK. We did not attribute the remaining duplicates.
