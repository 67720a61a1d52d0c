# Emulating networks without root

## Problem

Scenarios need delay, loss and silent partitions on client, store and peer links. The load tool must run without root, and the
server must contain no fault hooks. The reference scenarios pass about 850,000 packets/s through perfect links, so the emulator
must not take the generator's CPU there.

## Options

| Option | Outcome |
| --- | --- |
| `tc netem` and packet filters | Not built: needs privileges and exists only on Linux |
| A UDP and TCP proxy for every client link | Not built: two more system calls per packet, and the SDP's candidates would have to name the proxy |
| Wrap the SDK's sockets through `Config.Dial` | Chosen for client links |
| TCP proxies between processes | Chosen for store and peer links, and only in scenarios that partition them |

## Measurements

`BenchmarkReceiveDatagram` sends and reads one 600-byte datagram on loopback. Three runs each, on 2 shared AMD EPYC cores at a
load average near 2:

| Socket | µs per packet | Allocations |
| --- | --- | --- |
| Bare | 6.0, 8.4, 8.9 | 0 |
| Perfect link (three atomic loads) | 5.9, 6.1, 9.4 | 0 |
| Shaped link (a queue and a goroutine per direction) | 12.4, 16.8, 17.4 | 0 |

The perfect link's cost is below this machine's noise. Shaping about doubles the cost, which is why perfect links bypass the queue.
Generating and verifying one 625-byte packet takes 136 to 170 ns (`BenchmarkGenerateAndVerify`).

The shaped link has since moved to [event loops](load-generator-cost.md), which replaced its goroutines and channels.

## Decisions

- A gate is one atomic counter. A blocked TCP segment polls it every RTT + 200 ms, as a retransmission would. Waking at the
  instant of the heal would need a condition variable and would make restore times look better than a kernel allows. There is
  no backoff, so recovery after a long outage is still faster here than on a real network.
- A close or reset is queued like data. Otherwise a client that gives up during an outage would tell the server through the outage.
- Jitter keeps a socket's packets in order, so a channel is the whole delay queue. Reordering occurs only through retransmission.
- One proxy per peer port serves both directions of a partition: it reads the source from the first request's `User-Agent`, and
  dials the target only once both gates are open. A dead node behind a partition therefore looks silent, not crashed.
