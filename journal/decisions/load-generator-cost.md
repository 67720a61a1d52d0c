# The load generator's CPU time

## Problem

On the field load the simulated participants used 2.6 times the nodes' CPU time, about 30 µs per delivered packet, and 2.5 times at the peak. A test of the nodes
was therefore limited by its clients, whose lag inflated every restore time. The aim was at most the nodes' time, with the real SDK and exact measurements.

Unless a figure says otherwise, it is from a **small field load**: 138 participants with the field's rooms and links, 2 nodes and 2 workers, 459,000 delivered packets in 10 s, on five
cores of a shared machine with a load average of 25 to 60. Two builds ran side by side, once each. Differences under 4% are noise.

## The limit

Per delivered packet, from a profile of the final version: `recvmmsg` 1.6 µs, sending with its delivery on loopback 1.6 µs, and AES-GCM 0.9 µs. The checksum is under 0.1 µs.
That is **4.2 µs**, beside the nodes' 13.5.

## What each change gained

| Change | Clients' CPU-seconds, before and after | Gain |
| --- | --- | --- |
| Event loops for UDP links, polling instead of waiting, and packets pushed into the SDK | 13.1; 10.3 | 21% |
| Transparent huge pages for the heap, two runs | 10.6; 9.5 and 10.5; 9.4 | 10% |
| The SDK polls its receivers when a NACK is due, instead of every 10 ms | 10.6; 10.3 | 3%: the control loop fell from 6.1 to 3.5% of the profile |
| TCP links without a pipe | 10.0; 10.0 | 6 of 20 goroutines and 120 of 620 kB of live heap per client, calculated from the heap profile |
| UDP segmentation for the packets of a frame | 9.2; 9.4 | Below the noise |
| Frames generated on the loop | 9.7; 9.4 | Below the noise |
| A pooled plaintext buffer, the splicer's state in one allocation, one map fewer | 9.6; 9.9 | Below the noise |
| The last four together | 9.4; 8.8 | 6% |
| A thread for each loop, run one after the other | 9.2; 9.5 | None on busy cores. It lowers the median lag from 1.0 to 0.6 ms |

**Polling.** A datagram is not due until the link's delay has passed, so nothing needs to wait for the socket. A loop reads it every 13 to 16 ms with `recvmmsg`, and takes the
arrival times from the kernel's timestamps. No `epoll` set is needed, and an arriving datagram wakes no thread. A gate therefore remembers when it last opened and closed.
Sockets behind a rate limit share a queue, and are read in every tick to keep its order. Perfect links keep the direct path, where a tick would add to the measured delay.

## The full field load

`rsfu load run field-crash` on an idle 32-core machine, three runs of each row. A cell is their range.

| Build and workers | Clients' CPU-seconds | Divided by the nodes' | Lag, p99, ms | Restore, p50; p99, ms |
| --- | --- | --- | --- | --- |
| 14c1d57, loops on Go timers: 16 workers of 2 cores | 113–122 | 1.71–1.74 | 2.9–3.7 | 160–176; 381–384 |
| The same with `--worker-cores 1` | 89–95 | 1.40–1.42 | 13.6–14.0 | 174–189; 376–402 |
| 717575c, a thread for each loop: 16 workers of 2 cores | 121–129 | 1.79–1.80 | 1.7–2.0 | 162–165; 373–385 |
| The same with `--workers 3 --worker-cores 6` | 98–106 | 1.59–1.62 | 1.7–1.9 | 151–164; 368–392 |

**The aim is missed.** A thread for each loop costs 4%, against the guess that warm caches would pay for it. It stays because it halves the lag.
Each thread that wakes once a millisecond costs about 6% of a core on these virtual machines, so fewer and larger workers are cheaper.

The old and the new generator then ran alternately against the same nodes, those of 22a7d11, three times each and with 0 violations. Times are p50; p99 in ms.

| | 22a7d11 | 717575c |
| --- | --- | --- |
| `field-crash`: clients' CPU-seconds | 187–193 | 113–122 |
| Divided by the nodes' | 2.61–2.65 | 1.77–1.78 |
| Memory, MiB | 3,224–3,334 | 2,693–2,801 |
| Restore | 170–187; 382–397 | 172–174; 383–397 |
| Packet delay | 39.9; 197 | 39.9–40.4; 195–197 |
| Longest audio gap | 55–57; 83–97 | 62–68; 91–108 |
| Packets lost | 16,600–17,600 | 17,600–18,100 |
| Lag | 0.3; 3.4–4.0 | 0.6–0.7; 1.6–2.0 |
| `reference-steady` for 8 s, on perfect links: clients' CPU-seconds | 54–59 | 46–51 |
| Divided by the nodes' | 2.7 | 2.4 |
| Packet delay | 4.9–5.2; 10.8–11.3 | 4.7–5.1; 10.2–11.5 |

Restore time and delay have not shifted. The audio gap's median is 8 ms higher here, but was 51 to 58 ms in the runs above, in which 717575c ran its own nodes. That was not traced.

At the peak, on 120 noisy machines with real interfaces, the clients used 45,300 CPU-seconds before and 31,600 after, but for fewer packets: 35 and 32 µs for each delivered one.
The two runs differ in their nodes and their mix of packets. Of the generators on machines that were not starved, 48 of 143 fell behind before, and 6 of 157 after.

## Wrong guesses

- **That goroutine switches were most of the cost.** Removing three per packet gained only a fifth. The rest is cache misses: a packet touches some tens of cache lines of a
  client that was last served milliseconds ago. The flat profile is the first access to each structure.
- **Sleeping in an ordinary system call** to keep the loop on its thread cost 9% more. Go's `sysmon` took the processor back, and then woke every 20 µs.
- **One core per worker** saves 15%, and pinning that worker to a core 11% more, which gave 7.3 CPU-seconds beside the nodes' 7.0. But negotiation and garbage collection then stop the
  loop: the lag's p99 rose from 4 to 15 ms and more. That happens during a failover, which is what a run measures. `--worker-cores 1` remains for runs that need only load.

## Not built

| Option | Why not |
| --- | --- |
| Delivering each client's packets every 5 ms, and recording the emulated arrival time | It would hide the generator's lag, and delay the SDK's reactions |
| Drawing jitter from a grid, so that packets arrive in groups | It keeps each packet's distribution, but changes what the nodes' bandwidth estimators see. Estimated gain: 8% |
| One handle per stream through the SDK and the recorder, instead of three maps | It changes the SDK's interfaces for an estimated 4% |

## What remains

| Share of the final profile | |
| --- | --- |
| The SDK's receive path and the recording of each packet, with AES-GCM | 39% |
| Reading the sockets and scheduling the arrivals | 13% |
| Sending | 10% |
| Generating and encrypting frames | 9% |
| The scheduler, for the SDK's timers and signaling | 12% |
| Those timers and signaling themselves | 12% |

The first row is the product's code, spread over a dozen structures. No function in it has over 4%.

A client holds about 0.5 MB of heap, of which a fifth is its publisher's retransmission cache, and 2.0 to 2.4 MB of memory, because a worker collects garbage rarely.
232 joins without media, a third of them into rooms of 40, took 20 ms of CPU time each, as much as the nodes did. No part of that had over 15%.
