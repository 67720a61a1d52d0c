# Time from a new transport to usable video

**Problem.** After a failover every client of a room handshakes at once, and each downlink needs a keyframe.

## Handshake
- The client sends its ClientHello right behind each STUN check instead of after the response, and the server skips the cookie
  exchange. ICE and DTLS together take 2 round trips instead of 4.
- pion/dtls fixes its retransmission interval before the handshake, when no RTT is known, and keeps two goroutines to repeat the last
  flight. We record each flight's datagrams and repeat them on our own timer, and close the pion connection once the keys are exported.
  The repeats keep their record numbers, so a peer sees them as network duplicates. An unmodified pion `PeerConnection` connected and
  exchanged RTP, PLI and reports for 8 s on loopback. Chromium was not tried.
- A slot for the whole handshake would let a few slow clients block everyone. pion does not read the next datagram until it has
  processed the last, so a slot is held from one read to the next.

On a virtual clock at 80 ms RTT the handshake takes 160 ms, and 290, 260, 290 and 290 ms when its first, second, third or fourth flight is lost.

## Keyframe merge interval
40 clients connect at once to one worker; 8 publish 15 fps video with keyframes on request. Time until a client has a complete
keyframe of every camera, in ms, as the range of 5 alternated runs. Server and clients shared one process on 2 cores at a load
average of 3.5, so handshake CPU time and noise dominate.

| Interval | Loopback p50 | Loopback max | 80 ms RTT, 1% loss, jitter: p50 | max |
| --- | --- | --- | --- | --- |
| 50 ms | 142 to 211 | 142 to 216 | 369 to 622 | 532 to 623 |
| 100 ms | 127 to 234 | 151 to 259 | 354 to 463 | 464 to 550 |
| 500 ms | 132 to 617 | 616 to 674 | 427 to 625 | 544 to 1,001 |

500 ms is clearly worse. These runs do not separate 50 from 100: 50 had the better maximum on loopback and the worse one with loss. I chose 50
because it is below one frame interval, so merging never makes a subscriber miss a frame. I expected it to multiply keyframes; it did not
(1.0 to 2.1 per camera at every setting). Measure again on a quiet machine.

**Not built: starting a downlink from a cached keyframe.** It would save a round trip to the publisher, but a subscriber that changes
transport or resubscribes would get packets twice, and packets from before its subscription.

## Replacing the socket on a false suspicion

The first 32-core crash run had 1,758 violations of check 8, from before the crash. The machine stalled while 1,607 participants joined, about 100
clients suspected their owner, resumed on it, and replaced their UDP sockets. Closing the old socket discarded up to 0.9 s of packets that were queued
there or on their way, and the gap then counted as an outage, which is not repaired. The old socket is now read for 3 s more. The load tool's
emulated sockets had also hidden `SetReadBuffer`, so they ran with the kernel's 208 KiB.
