# One lost check moved an idle transport to a new socket

## Problem

With 45,000 Go clients and no network switch, the nodes counted 400 changes of address a second.

The Go SDK finds an unreported switch by a probe from a new socket, once a check is overdue and the socket has been silent for 200 ms. A standby, or a transport
in a room where nobody speaks, is always that silent. When one of its checks or the response was lost, the probe left together with the repeated check, and jitter decided
which was answered first. Each move resets the bandwidth estimate and asks every encoder for a keyframe.

## Fix

A probe needs two missed arrivals. The end of RTP counts as one, so a transport that receives media detects a switch as fast as before. One that receives none
waits for one more check: its round-trip time plus 25 ms, after the 1 to 2.5 s until its regular check.

Delaying the move until the old socket has had a head start was rejected, because it would delay every real switch.

120 clients with audio, 80 ms RTT and 2% loss changed their address 32 times in about 35 s, and once with the fix.
A speaker who stops, followed by a lost check, can still cause a move.
