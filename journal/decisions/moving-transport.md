# The moving transport, end to end

## Problem

With two links, a takeover loses the outage's video and costs a keyframe per camera. [Index grants](index-grants.md) let a standby continue the client's first transport instead, and [a stream's state](stream-state.md) lists what it must know.
This entry has the design around the media engine: who decides, what is signaled, and what happens when it does not work. [docs/moving-transport.md](../../docs/moving-transport.md) describes the result.
The constraint was that the audio gap, about 105 ms with hedged audio, must not get worse.

## One transport or two

| Option | Audio gap | Cost at 45,000 clients | Verdict |
| --- | --- | --- | --- |
| **Keep the second transport, and move the first on top of it** | The hedge's, unchanged | The second link as before, plus the mirror and one check per client every 2 s | Chosen. Whatever keeps a transport from moving leaves the previous takeover |
| One transport, whose checked path carries the hedge | The same, if it worked | Saves the second handshake and its SDP | A standby that has not activated may use no index of a stream: its first packet would advance the rollover counter for good. It would need SSRCs of its own for the hedge, which a browser must negotiate, or the owner's ciphertext, which the transport-wide numbers prevent. Every failed condition would mean a cold resume. Not built |
| One transport, without a hedge | Detection plus a round trip: up to 430 ms after a pause | The least | Worse than before |
| No shared keys: give video packets identities as audio has, and resend the outage on the second link | The hedge's | No mirror | It would work for the Go SDK without any grant, but not in a browser, which has a decoder per connection. Not built |

## All of a room's transports, or none

| Option | Consequence |
| --- | --- |
| Each transport moves if it can | A moved publisher sends no keyframe, so a subscriber on its second link loses a round trip of video, also in a planned move. That subscriber's audio would need two sources, because the copies and the originals arrive on different transports |
| **The standby moves all or none** | No stream crosses between the two kinds, and a room with one older client behaves exactly as before. One client that is negotiating costs its room the keyframes |

The copies on the second transports bridge the round trip between the activation and the first resent packet. They stay in a forwarding group of their own, so the engine still has one source per track.

## Comparing the negotiation

The plan was to compare ids and a hash after the takeover, and to make a new transport on a mismatch. That is slower than the second link, so the comparison now happens beforehand: the client pings the standby whenever its version changes.
The version is that of the node's last description. A hash adds nothing, because only one replica negotiates on a transport between two comparisons. A client offer without an answer is no mismatch; the standby answers it.

## What the simulator found

It runs the real replicas and clients with a model of the mirror that offers more stale copies than an engine would. A fifth of its seeds have an older client or node.

| Seeds | Failure | Fix |
| --- | --- | --- |
| 2 of 400 | In a planned move, the owner sent an offer between the target's check and its claim. The client resumed cold, and lost packets | The owner pauses its negotiations, and the target waits 150 ms for the mirror |
| 2 of 1,500 | The pause outlasted the move, so a quick move back found links without their streams | It ends 300 ms after the replica follows again |
| 1 of 1,000 | The client had closed its link to the standby that then continued its transport. It named that transport in every hello, and refused every welcome | Such a welcome closes the transport |
| 2 of 3,000 | A former owner discarded its transports after 2 s, because their grants were open, in the middle of a move back | A standby that does not continue a transport releases it |
| 1 of 3,000 | A resume that named the second transport was followed by `move`, and the application's view of the negotiation stayed with the closed one | The view follows the move |

Real processes found one more, in 9 of 10 runs. An owner died 500 ms after it had taken its transports back from a dead standby. No receiver report had confirmed that, so the next grant had no streams, and each needed an offer and a keyframe.
A transport now counts as negotiating until its sending streams are confirmed.

The fault scenarios, run with the flag on, found two more. A standby that had inherited a camera before its first confirmed packet forwarded the first keyframe again, under new numbers.
And the Go SDK reported a moved transport's next offer before the move, which check 16 refused.

## Repair under loss

A keyframe restores a video by itself. A continued video plays again only once every packet of the outage has arrived, so each loss on either link costs a round trip.
These are single runs on 5 shared cores, with 88 to 98 clients on the field load's links, two thirds of them on the poorest class from the second row on. They rank the options, and no more.

| Change | Restore after a crash, p99 | After a pause | Duplicates, crash; pause |
| --- | --- | --- | --- |
| Two links | 364–372 ms | 597 ms | |
| Resend the outage once | 741–806 | 1,597, with 4 keyframes | |
| Push a lossy subscriber's last round trip unasked, and send the outage twice on paths of 50 ms or more | 566 | 1,201 | 28,600; 35,300 |
| **Fetch that round trip from the publisher, and forward only what a subscriber requests** | 544 | | 15,100; 14,400 |
| **The same, with a silence of 120 ms instead of 260** | | 446 | |

The slowest subscribers had lost a packet just before the fault. The standby's cache lacked it, so their request travelled to the publisher and back. That is what the fetch removes.
Pushing was the first guess, and doubled the burst for no gain. A lost advance packet wasted a stream's whole burst, so the first flight of advances is sent twice as well.

## A shorter silence

A wrong suspicion now costs no keyframe and no packet, but still a claim and a new second transport per client. So a silence of 120 ms only counts within the move budget, and only for a room that can move now and has no client without a second link.
It does not count while another partner is late or any node is stalling. A lost zone therefore still takes 260 ms.

## The gate

The flag was to become the default once every fault is no worse than on two links. **It failed that, and stays off.** [The figures](../../docs/performance.md#the-moving-transport) show what it gains and loses on the field load.

The other runs of the gate, each as two links against the moving transport:

| Run | Two links | Moving transport |
| --- | --- | --- |
| `second-fault` at 85e68fa, three alternating runs on 5 shared cores: restore p99 after the second crash; the second pause | 513–532; 931–990 ms | 522–531; 975–996 ms |
| The same, after the first pause | 426–443 ms | 237–249 ms |
| `labeled-zone-power-loss` at 85e68fa, cut to 10 s, seeds 3 and 4: restore p50; p99 | 417, 405; 2,462, 431 ms | 374, 373; **1,447, 1,403** ms |
| The same: audio gap p99; audio packets lost | 423, 68 ms; 156, 0 | **1,141, 1,100** ms; **1,875, 7,492** |
| The same at d28a6f7, seeds 4 and 5 pooled: restore p50; p99; maximum | 411; 453; 453 ms | 366; 433; **2,530** ms |
| `field-crash`; `field-pause` at 85e68fa, three runs each: restore p99 | 401; 609 ms | 466; 616 ms |
| `field-crash` at a32d85a, seven runs: restore p50; p99; audio gap p99; the nodes' CPU-seconds | 178; 387; 104 ms; 272 | 210; **920**; 134 ms; 318 |
| 12 machines with 750 people each and packet-limited links, one run at 6c8d9f9: restore p99 and audio gap p50 after a crash | 0.43 s; 78 ms | **2.3 s; 316 ms** |
| The same, a lost zone: restore p50; p99; the zone's audio lost | 0.47; 2.7 s; 1.4% | **3.0; 26 s; 21%**, with 570 reclaims and violations of checks 3, 5, 8 and 19 |

The hosts of the last run withheld over 15% of the CPU time from six nodes, against two in the run on two links, which had violations too.

| What stands in the way | Cause | State |
| --- | --- | --- |
| A node without spare capacity gets worse, and stays so | The resend of all rooms arrives at once, and its losses cause more of it. One standby took 39 rooms while it was already reducing its cameras | Such a standby now uses the second links, and an overloaded one [resends no video](stream-state.md). Not measured on real links yet |
| The restore's p99 on lossy links has doubled since 85e68fa | The rules for scarce capacity seem to end the duplicates on the field load too: their count fell by a third. With 98 clients, sending twice unless the node is overloaded gave 520 ms instead of 1,015 | Open. `maySendTwice` now ignores rationing, but d28a6f7 was no faster on the field load. Its other condition, reduced cameras, is the next suspect |
| Just after a planned move, a room has no second links | On two links the previous owner keeps its transports, and is the standby at once. A moved transport leaves it none, and clients wait 400 to 1,200 ms before they dial. The zone's fault follows the rebalancing of 20 to 30 rooms within a second | The Go SDK now dials the previous owner without that delay, which leaves the handshakes. The browser SDK still waits |
| The audio gap's p99 grows by 25 to 75 ms on the field load | Probably the resend's burst. The generator's longest lag also grows, to over 100 ms, so the nodes' share is unknown | Open. The resend is not paced behind audio |
| A crash is restored about 50 ms later | The outage's video has to arrive before the next frame, where a keyframe replaces it | Inherent, unless the subscriber skips to a keyframe |
| A pause's p99 did not improve even at 85e68fa | A room with a negotiating client waits 260 ms and uses its second links. That affected 5% of the cameras | Open |
| Rooms with one incapable client gain nothing, but pay for the mirror and for a reclaim at each lost standby | The owner mirrors each transport that can move | Open |
