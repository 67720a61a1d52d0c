# Spreading the load generator over processes

## Problem

The peak has 45,000 clients with at least 4 descriptors each, and a process may hold 20,000. One process with 32 Ps also spent about 24 µs per
packet, largely in the Go scheduler, and its collections delayed all clients at once by up to 177 ms. The runner hid that by forcing a collection 1 s
before each event, which favored the restore times. That call is gone.

## Decision

Worker processes with whole rooms and 2 to 4 Ps each. A room's records then need no merging: each worker writes its own files, and the runner renames them.
The alternatives below were rejected by reasoning, not built.

| Need | Chosen | Rejected |
| --- | --- | --- |
| Commands | `net/rpc` with JSON over the worker's standard input and output. The end of the input ends the worker, also after a SIGKILL of the runner | gob omits a pointer to zero, which would turn `start_at: 0s` into "before the phase" |
| Packet runs that break at each fault, partition gates, a packet count every 50 ms | Atomics in one mapped file | A message reaches each worker at another instant, so the checker would attribute packets to the wrong side of a fault |
| One clock | Each process relates Go's monotonic clock to `CLOCK_MONOTONIC` once, taking the tightest of 100 readings | A system call per packet; `go:linkname` to `runtime.nanotime` |
| 90,000 UDP sockets | A source address in 127.0.0.0/8 per client | One address has at most 49,000 ephemeral ports |

The gain per packet has not been measured here: it needs many cores.

## Cost per client

Measured on 2 cores at a load average of 15 to 25 from other work, with rooms of 8 whose tracks were all muted, and with standbys. Two attempts with
320 clients and one with 200 failed at load averages above 30.

| Clients | Generator CPU in 15 s | RSS of runner and worker | Live heap and stacks of the worker | Goroutines |
| --- | --- | --- | --- | --- |
| 64 | 1.2 s | 101 MiB | 14 + 6 MiB | 647 |
| 200, after 642 resumes caused by the overload | 1.8 s | 156 MiB | 58 + 20 MiB | 1,846 |

The difference is 0.3 ms of CPU per second and 0.4 MiB per client. Extrapolated, 45,000 idle clients take 13 cores and 18 GiB. These are two noisy
points, and the profile is flat: system calls are 22% and the scheduler 14%. At the time, an idle client had 5 heartbeats, 2 pings, and a consent check with
its response on each of two transports every second.

Two costs were the generator's own:

- A TCP socket crossed a `net.Pipe` with 5 goroutines, two 16 KiB buffers and two queues of 256 segments, even on a perfect link. Such a link now
  uses the socket directly, and starts a goroutine only while a write is held. Links with delay, loss or a rate limit keep the relay. The gain by itself is not measured.
- An ended participant kept its SDK session and its link. With both released, a worker's heap was 6.5 MiB after 160 participants had left.

A history takes about 20 KB per join in a room of 8, and about 1 KB per change and member of the room. At the peak that extrapolates to 25 MB/s.

## Thinning the media

The background rooms have 609,000 pairs of publisher and subscriber. Lower rates alone are not enough: below 2 packets/s each packet becomes a record
of its own, and at 2.5 packets/s they would still need over a million a second. Starting the tracks muted does not last either, because random changes
leave 22% of them unmuted. So a `silent` participant publishes and unpublishes like any other, and mutes again right after each unmute. That keeps
the rate of renegotiations and adds a third to its track requests.
