# Packets per CPU-second

**Problem.** At the comparison load, with standbys, two nodes delivered 71,600 packets per CPU-second (with the profiler attached). LiveKit delivers 28,000, so
the target was 113,000. A room also could not leave its thread: three classes on one worker had reached a delay of 2.4 s.

All figures are from `comparison-steady` on 32-core virtual machines. The host takes 10 to 30% of the busy time, and the same binary varies by about 10%
between machines, so only rows that were run alternately compare well.

## Roofline
On loopback the sender also pays for delivery and for waking the receiver. In the profile, `sendmmsg` costs about 4 µs per packet with GSO, a quarter of it
that wakeup, and AES-GCM 0.4 µs. A server that did nothing else would deliver about 225,000 packets per CPU-second at this load. The bare loop that the design was
based on delivered 126,000, and we had taken that for the limit. It was not, because it used the Go runtime's poller.

## Where the time was
| Share | Cause |
| --- | --- |
| 23% | The Go scheduler |
| 8% | `sock_wfree`. Go registers every socket for `EPOLLOUT`, so the kernel wakes the poller whenever a sent packet is freed. That also caused much of the row above |
| 38% | The rest of `sendmmsg` |
| 11% | Encryption, of which a third was pion's map of per-SSRC state and only 2% AES-GCM itself |
| 6% | Heartbeats, pings and room timers |

## Attempts
| Change | Thousand packets per CPU-second | Delay p99, ms | Verdict |
| --- | --- | --- | --- |
| Start: 16 sockets and threads, each with its own rooms (`0bd5def`) | 72 with the profiler | 4.4 | |
| One port outside the runtime's poller, a pool of workers, SRTP without per-SSRC state, plus congestion feedback. No hold | 96 | 4.2 | Kept. These four were not measured apart |
| At most one batch per room every 6 ms | 103; 81 with the profiler | 8.8 | Kept. It gains 7% for 2 ms of median delay |
| The same, every 8 ms | 96 | 11.0 | No gain |
| One tick of 6 ms for all rooms | 87 | 8.4 | Worse: every tick wakes several threads |
| Sleeping with an ordinary `nanosleep` | 94 | 8.1 | Worse than `time.Sleep` |
| No `poll` when idle, standby checks every 2.5 s, room ticks in phase | 100 to 106 | 9.0 | Kept. The standby node fell from 0.19 to 0.13 cores; a third of it had been the runtime's monitor thread, which each blocking call wakes |
| The dispatcher runs small rooms itself, and pings wait for the room's tick | 110, 112, alternating with 106, 100 | 9.2 | Kept |
| Reads every 3 ms instead of 2, and 700 packets per worker instead of 400 | 118, 112 | 9.7, 10.8 | Too much delay |
| Sleeping with a raw `nanosleep`, which keeps the thread and its processor | 112, 124; with the row above, 132, 134 | 8.3 to 9.0 | Kept from 4 cores up |
| Reads every 2.5 ms, a batch every 5 ms, 500 packets per worker | 121 to 133 | 7.6 to 9.2 | Chosen, for the delay at the reference load |

Not built, because the profile bounds their gain: connected sockets (route lookup is 2%), UDP GRO (all of `recvmmsg` is 2%), io_uring (system call entry is under 1%),
and the don't-fragment bit (choosing IP ids is 1%, and a large packet would be lost on a small MTU).

## What went wrong
- **One socket was too little buffer.** With a single socket, a run of `reference-crash` at `GOGC=50` overflowed it during the joins and failed check 8. Its 8 MB held 250 ms
  of input, and the 16 earlier sockets had held 4 s. We did not find out what stalled the dispatcher. The port now has eight sockets, the dispatcher runs no room while it
  has a backlog, and joins allocate less. The kernel's overflow counter stayed at 0 in later runs.
- **Overload fed on itself.** On 2 cores with 1,600 participants, a batch took 3 s, so shedding 40% per four batches took most of a minute and connectivity checks timed out.
  All video now goes at 250 ms. Dropping audio at 250 ms as well kept 1,352 participants connected but cut 44,000 gaps, so audio waits up to 1 s.

## Where one node saturated
3,200 participants who joined within 15 s lost packets, and we had suspected the load generator. The drop counters were on the node's sockets. 2,500 two-person rooms, which the default capacity
admits on 32 cores, showed it better: the sockets overflowed while a fifth of the machine was idle, and the NACKs then kept them full. The kernel drops audio like video, so shedding could not help.

| Change | Violations with 2,500 pairs, per run | Finding |
| --- | --- | --- |
| None | 373,741; 44,061 | One goroutine read every socket |
| Workers read the sockets when the dispatcher is busy | 254,119; 196,005; 240,713 | No gain alone. The readers used under one core, so they were waiting for locks |
| Workers are woken outside the pool's lock, and feedback timers wait for the next read | 174,167 | The pool's lock had been held during a futex call. The index's lock was next |
| The map from address to peer is a `sync.Map`, and readers add rooms once per batch | **0**, at a delay p99 of 20 ms | All readers and workers together now wait for locks 93 ms a second |

At the comparison load, the same build gave 131,000 packets per CPU-second beside 129,000 and 127,000 before, and 95,000 once the host had become contended.

## The raw sleep under contention
A goroutine in a raw `nanosleep` counts as running, so the runtime preempts it every 10 ms and appends it to the global run queue. That is free on an idle node. In a burst of signaling it made media wait behind everything else.
`BenchmarkDelayBesideBusyGoroutines`, with `-cpu 4` on 2 cores:

| The dispatcher's sleep | Time per packet, ms |
| --- | --- |
| Always raw | 79, 91 |
| A Go timer for 1 s after a late wakeup (not kept: it waits in the queue once a second) | 8.6, 8.7 |
| A Go timer while the runtime reports more runnable goroutines than processors | 7.9, 7.9, 8.3 |
