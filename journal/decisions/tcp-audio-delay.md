# Audio delay over TCP

## Problem
All datagrams shared one queue of 512 KiB in front of the kernel's send buffer. When loss shrank the congestion window, audio waited behind video in both.

## Choice
Control, audio and video each have a queue with an age limit, and are sent in that order. `TCP_NOTSENT_LOWAT` is 1,500 bytes, and the writer chooses
datagrams only once the socket is writable. A small `SO_SNDBUF` was not tried, because it also limits the data in flight. BBR alone does not help a client's uplink.
The three parts were measured only together.

## Measurement
Two network namespaces, joined by TUN devices with 150 ms RTT, 30 ms jitter and 2% loss. The Go client sends 50 audio packets a second and 1,200 kbit/s
of video, ignoring its send limit. One leg uses TCP. Each figure is one run of 60 s, on a shared machine with 2 cores.

| Leg | Queue | Audio p50, ms | Audio p95, ms | Audio delivered | Video delivered |
| --- | --- | --- | --- | --- | --- |
| Downlink, Reno | One | 1,100; 1,215 | 4,947; 4,396 | 100% | 31%; 30% |
| Downlink, Reno | Three | 104; 106 | 281; 271 | 100% | 9%; 7% |
| Uplink, Reno | One | 9,609; 12,197 | 12,519; 17,524 | 46%; 39% | 30%; 28% |
| Uplink, Reno | Three | 146; 163 | 292; 314 | 100% | 29%; 25% |
| Downlink, BBR | Three | 92 | 261 | 100% | 82% |
| Uplink, BBR | Three | 92 | 260 | 100% | 100% |

The cost is video on the Reno downlink, where the stream does not fit. It is probably paused for longer, because the node's drops count as loss.
