# Packets were lost on lossless links

**Found by** the load tool, the fault tests and the independent check, once or a few times each. We traced them with a temporary build that logged every drop, limit and address change.
The machine had 32 cores and other work, so the runs are not equally loaded. The original runs' histories were not kept, so that they had the same causes is inferred.

## `reference-crash` with seed 401
Three runs had 0, 591 and 7 violations. The packets were lost while 1,607 clients joined within 5 s, which saturated the machine.

| Observation | In the three runs |
| --- | --- |
| The kernel dropped datagrams at full receive buffers | 0, 35,005 and 1,420 |
| A node limited a subscriber | 3, 37 and 24 |
| A keyframe replaced the backlog in such a subscriber's pacer, which no pause announces | 0, 38 and 19 |
| **A client changed its address, although no network had changed** | 896, 1,497 and 1,285 |

The last is a bug of the Go SDK. It took a socket for silent when its reader was only behind, and moved to a probe's socket. That socket's packets overtook the backlog by up to a second.
The node asked for keyframes, discarded its send history, and took the feedback on the backlog for a queue of seconds. An `OnPacket` call that blocks did the same.

**Fix.** The SDK does not move while the kernel holds a datagram for the old socket, or while it is handling one. Confirming the silence by a second round trip would have delayed every real switch.

**Cost.** A real switch during a blocked `OnPacket` call waits for that call, or for the timeout of 2 s. On Windows, or with a wrapped socket that is no `syscall.Conn`, only the second condition applies.

Two runs after the fix had 76 and 68 address changes, no limited subscriber and no violation. The machine was less busy than before, so that proves little.
A third one overlapped with a second load test, had a load average near 200, and had 10,942 violations.

A later trace found [another cause](late-shedding.md).

**What remains.** A saturated machine still loses packets (`TestKnownIssueSaturatedNodeDropsPackets`), because a node that cannot even forward the audio must drop some or fall behind without bound.
Some limits followed loss that the feedback reported and the kernel did not count, which we did not explain.
Publishers still limit themselves when a node reads late, because the node reports the time of its read.

**Test.** `TestClientWithUnreadPacketsKeepsItsSocket`.

## `store-outage`
We stopped two nodes for 400 ms each from outside. All 24 runs had activations, and lost 22 to 64 packets. We had guessed at the permit, or at the reversal of an activation. But the lost packets were those sent to the stalled node,
which it forwarded when it woke. The Go SDK [drops such a backlog](stale-backlog.md) if it is over 250 ms behind. Without that rule, 15 of 16 runs lost nothing, and one lost 4 packets.
That also explains why the failed run's largest delay was 245 ms, and why pauses of 180 ms [lost nothing](needless-suspicion.md).

The rule stays: a stall is an outage, and its media would play out of order. The test thus fails whenever other work keeps a node from running for 260 ms (`TestKnownIssueShortStallOfTheOwnerLosesItsBacklog`).

We built two alternatives, and stopped one of two nodes six times for 600 ms, with 10 rooms of one publisher and one subscriber:

| Rule | Audio packets | Video packets |
| --- | --- | --- |
| Drop the backlog | 1,182 lost | 1,212 lost |
| Deliver it with the next sequence numbers | 1,200 out of order | 1,222 out of order, which gives a decoder wrong references |
| Reserve a sequence number for each audio packet that the timestamps skip | None lost, and all numbered in order | 1,218 lost |

Reserving works only for audio with one RTP clock, because nobody knows how many video packets a stalled node holds. It also shows every mute or silence at a move as loss, and a node that returns can then put new packets into the reserved numbers.
It failed three tests of the promise that sequence numbers continue across a move, and was not kept.

## The fault tests beside other work
Beside 4 busy loops on their 2 cores, no scenario had a violation. Beside three compilers and bursts of 24 busy loops, 20 of the 21 tests passed. In `change-storm`, the node was overloaded again every few seconds,
so it kept shedding video. Packets took up to 8.5 s and collisions up to 5.4 s.

## The last packet before a mute
A batch applies its table before its datagrams. A packet that waits in the node when the mute commits is therefore dropped as muted. That is a few milliseconds of media, or the length of a stall.

Handling the queued packets first would not cover those in the socket or on the path, which signaling can overtake. It would also let a stalled node forward after it has confirmed a moderator's mute.
We built it anyway: 20 rooms of three with two changes a second per participant dropped 25 and 30 packets as muted in 20 s, against 18 and 19 without it.
A complete fix needs the publisher's last sequence number in the request, which a browser does not expose. `TestKnownIssueMuteDropsThePacketsThatAreQueuedBeforeIt` shows it.
