# What a standby holds, and how a handover ends

## Problem
A cold resume needs a TCP connection, a WebSocket upgrade, ICE and DTLS before media flows: p99 508 to 626 ms for 800 participants on loopback,
much of it handshake CPU, and about 690 ms for one class at 80 ms RTT. On SIGTERM it also lost packets.

## What a standby holds
| Option | Cost | Gain at a takeover | Verdict |
| --- | --- | --- | --- |
| A WebSocket only | Least | 2 round trips; 800 DTLS handshakes remain | Not built |
| WebSocket, ICE and DTLS; SDP starts anew at the resume | One handshake per move; independent of the room's changes | 4 to 5 round trips and the handshakes | **Built** |
| Also the uplink sections | An SDP exchange per publish | None: the answer arrives with the welcome anyway | Not built |
| A replica of the room, with all downlinks | Doubles negotiation, and the standby must follow the log | 1 more round trip | Not built |

A promotion is therefore an ordinary resume whose offer reuses the ICE credentials. The owner, the checker and the history format needed no second path.

- **The resume reuses the standby's generation**, although later connections have higher ones. A new owner has seen none of them. If one does get there
  first, the standby is refused and the client resumes cold.
- **A false suspicion is withdrawn** instead of closing the standby. Closing would answer overload with 800 new handshakes.
- **Wrong guess:** a second resume that crossed the welcome of a withdrawn one was first refused with a final error, then with `retry`. An independent
  review of a soak history showed that the `retry` cost 1.8 s on an overloaded machine. Both resumes carry the same offer, so it is now accepted.

## How a handover ends
The paper design has the old owner confirm that it has stopped. That needs two more peer calls and still needs a timeout. Instead, a client closes its
previous transport before it applies an event that stops a stream, and the new owner holds such changes until every session is attached and has been
told, or for 2 s.

Found by running 31 clusters at once on 32 cores, with the load generator 300 ms late at p99:

| Failure | Fix |
| --- | --- |
| A subscriber closed its previous transport when the handover ended, with packets 600 ms late still on their way | It stays open until an event needs it closed, or 3 s |
| A starved new owner sent `switch` after the old one had stopped, so publishers sent to nobody for 0.9 s | A publisher switches by itself 1.2 s after leaving the old owner, on the wall clock |

Found by reading: a commit in flight at the claim may have been saved without the old owner knowing. Its frozen table now omits what that commit removes.

**Cost:** changes that stop a stream wait for the handover, about 0.9 s on loopback.

## Track changes during a handover
`peak-rolling` counted 74 lost packets. Six rooms of 5, with 40 changes per participant and minute and 12 restarts in 50 s, counted 51 of 73,704 on a busy 2-core machine.

**The count was wrong.** We ran that scenario without restarts, and then added only the restarts' records to its history: 0 lost became 52. A gap at a subscription's start or end
counted in full if any outage, a drain included, was within 1 s.

| Kind of gap | Packets of the 51 | Cause |
| --- | --- | --- |
| The first packets of a new track | 39 | Sent after the commit, but before the subscriber's answer had reached the node, or before the keyframe |
| The last packet before a mute or unpublish | 8 | Sent 2 to 4 ms before the request, whose commit overtook it |
| At an unsubscribe | 4 | A gap of many packets was split by time and rounded, or the packet was in transit |

| Option | Verdict |
| --- | --- |
| Count no gap at an edge | It would hide a stream that a move started late or ended early |
| Count only gaps that overlap the outage | Most of a drain is ordinary operation, and the switch comes after the reconnect. Not built |
| **Exclude the recorded negotiation and a transit time, as far as no reconnect or fault interrupts them** | 0 in both histories. It can hide 50 ms of audio or 200 ms of video at an edge, plus the RTTs |

**A real loss was not counted.** A publish or unmute waited for the whole handover, and packets are due only from their commit. Publish time had a p99 of 845 ms, against 109 ms without restarts.
The old owner cannot bypass a change that only starts a stream, so those now commit from the switch on: 235 ms, in one run each. During `prepare` they still wait, because publishers send to the old owner's frozen table.

**A claim cut negotiations short.** At 80 ms RTT the corrected count was 194. In 3 of the 5 gaps that we traced, the old owner had committed a publish and froze its table before the answers arrived, so the
stream began only at the switch. (The other two involved no move: a late keyframe, and an unsubscribe and subscribe at one instant. The count still includes such gaps near an outage.)
The old owner now defers the claim by up to 300 ms while a stream is starting. A start within the claim's own commit is still late, and counts.

| At 80 ms RTT | Packets lost, with the generator's lag at p99 |
| --- | --- |
| Without the wait | 80 (88 ms), 194 (103 ms), 2,551 (203 ms), 2,281 (223 ms) |
| With it | 0 (23 ms), 463 (170 ms), 4,582 (221 ms), 4,808 (274 ms) |

Other work on the machine dominates these runs, so they do not isolate the gain. Without RTT and with the wait, two runs lost 70 (131 ms) and 346 (158 ms).

## A slow target
The third `peak-rolling` lost 210 packets, all in one of its 60 restarts. The target had just restarted, so it took nearly all 850 clients, and its one core for handshakes needed 4 s for them.
Every room stopped waiting after 1.5 s, and moved with no transport connected.

| Option | Verdict |
| --- | --- |
| Wait longer | A client that cannot connect would delay every restart. Not built |
| Wait while other rooms complete | The handshakes share the core, so all complete at the end. Not built |
| Let 200 clients connect at a time | The model of the peak, whose clients take 500 ms, no longer drained in 3 s |
| **Start with 200, and raise the limit while rooms connect quickly** | The exit timeout now counts from the last progress |

With 2,500 clients without standbys and two 2-core nodes, the old code lost 120 and 9,219 packets. The fixed limit lost 0, and 8 on a machine that was overloaded before the restart.
The rising limit was run only on that machine, where the joins alone already violated check 8 once, and lost 1,620 and 43. See [the peak](peak.md#the-third-run) for its result there.
