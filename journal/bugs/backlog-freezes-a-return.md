# A stalled node's video backlog freezes a later return to it

## Problem

The Firefox test "media moves back to the first link when the standby fails before its claim" failed once in CI: video
played again after 2,347 ms, and audio after 72 ms. The test pauses the owner, waits for the standby, wakes the owner and kills the standby.

## Cause

The first guesses were wrong: the node paused no video, the publisher's encoder did not stop, and nobody asked for a keyframe.
The subscriber's statistics showed frames that had arrived complete, and were not decoded.

The publisher leaves a silent owner after 260 ms. When the owner wakes, it forwards those 260 ms of video, late by the length of its stall.
The browser's receiver for that link takes the delay for the path's. The next frames on that link are punctual, look early by as much, and wait.
A stall without a takeover does no harm, because its backlog continues up to the present.

The freeze followed the stall, until the forwarding permit lapsed at 2 s and the backlog was dropped anyway.
Firefox on loopback, 37 runs before and 10 after, on a shared machine:

| Stall, ms | Longest video gap before, ms | After |
| --- | --- | --- |
| 840 to 1,050 | 590 to 1,240 | |
| 1,260 to 1,970 | 1,490 to 3,015 | 46 to 343 |
| Over 1,990 | 61 to 122 | 120 |

The test usually stalls for 0.9 s, so it passed. A slower machine reaches the second row.

## Options

| Option | Result |
| --- | --- |
| Shift the timestamps after the silence | Rejected. The Go SDK joins two nodes' streams by their timestamps |
| Hold late video, and send it only if the stream catches up | Exact, but it needs a second replay path in the downlink |
| Drop video after a stall of 260 ms | Every stall of a whole host, which moves no room, would cost a keyframe per camera |
| **Drop video after a stall of 750 ms** | One comparison per datagram. A shorter stall can still freeze a return for about as long as it lasted |

Only UDP is covered. A TCP connection's reader cannot tell a stall from an idle publisher.
