# Congestion on TCP

## Problem
A subscriber on TCP with 200 ms RTT and 0.2% loss had its video paused for up to 15 s, on a link that could carry it.

## Cause
After a loss, TCP sends more slowly for a few round trips, and the node's queue holds video while audio overtakes it. A packet gets its transport-wide number when it is queued,
so the receiver reported the waiting video as lost. Over 20% of loss is congestion, and the rate that had "arrived" was little more than the audio. The limit started there, and needed several probes to recover.

The first guess was the delay behind the lost segment. An allowance of two round trips for it changed nothing measurable, and was dropped.

## Choice
On TCP, a reported loss is ignored outside probes. The node reads its own queue instead: the link is congested once video has waited 750 ms while the socket kept taking data, and its capacity is the rate at which the socket took it.
A gap of 500 ms between writes is an outage, and starts the measurement again. The rule on delay stays, for a queue at the bottleneck.

Numbering packets when they are written was not built. They would have to be encrypted on the connection's goroutine.

## Measurement
The kernel's TCP between network namespaces, joined by TUN devices with 200 ms RTT and 0.2% loss. A Go subscriber receives one single-layer camera and one microphone for 60 s.
Each cell has six subscribers, from two runs on four cores of a busy, shared machine.

| The node's TCP; the camera | Subscribers with a pause, before | After |
| --- | --- | --- |
| BBR; 600 kbit/s | 2, for 4 to 9 s in total | 0 |
| BBR; 1,200 kbit/s | 6, for 4 to 28 s | 0 |
| CUBIC; 600 kbit/s | 3, for 6 to 14 s | 1, for 5 s |
| CUBIC; 1,200 kbit/s | 6, for 21 to 42 s | 5, for 5 to 38 s |

The last row is near what a loss-based TCP carries on that path: about 1.6 Mbit/s on average by the Mathis formula, and less after two losses. Its pauses now follow a real backlog of 750 ms. A simulcast video moves to a smaller layer instead.

On a lossless link of 800 kbit/s, the camera of 1,200 kbit/s is still paused, but about 1 s later. That of 600 kbit/s was paused for 21 to 55 s at all six subscribers, and now for 5 s at one.

Choosing BBR for these sockets was not built. On that full link its audio had a p95 delay of 640 to 930 ms, against 135 ms with CUBIC.
