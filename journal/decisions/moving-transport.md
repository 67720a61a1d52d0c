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

A wrong suspicion now costs no keyframe and no packet, but still a claim and a new second transport per client. So a silence of 120 ms only counts within the move budget, and only for a room that can move or is negotiating, and has no client without a second link. [Quiet hosts](failure-detection.md#a-shorter-timeout-on-quiet-hosts) give it to other rooms too.
It does not count while another partner is late or any node is stalling. A lost zone therefore still takes 260 ms.

## The gate

The flag was to become the default once every fault is no worse than on two links. **It failed that, and stays off.** [The figures](../../docs/performance.md#the-moving-transport) show what it gains and loses on the field load.

### The first attempt

Each row has two links against the moving transport.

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

### The second attempt

[The resend was repaired and paced](outage-resend.md), a lost zone's rooms now use their second links, and a negotiating room no longer waits 260 ms. Most single faults then passed, also on real links. **A lost zone still fails, and so do very poor links, so the flag stays off.**

These cases ran at 96d50b5, alternately, on 5 cores of a saturated machine. Each cell pools its runs, and has the restore's p50 and p99 in ms. A Go client has no TURN and no page, so the gate's cases for those are [the browser's](browser-ice.md#the-gate).

| Case, runs | Two links | Moving transport |
| --- | --- | --- |
| A crash over TCP, 3 | 195; 218 | 163; 181 |
| Half of a room switches networks during the takeover, 3 | 350; 485 | 313; 464 |
| A quarter of a room is offline during it, and resumes: the others, 3 | 193; 212 | 169; 185 |
| Simulcast in a class of 16 on 6 Mbit/s, 3. A class of 40 needs more cores | 421; 621 | 328; 387 |
| `tight-links-crash`, 3 | 364; 565 | 258; 457 |
| The same with a pause, jitter and loss, 3 | 491; 721 | 434; 759 |
| `hd-limited-crash` at half its size, 2 | 394; 724 | 202; 313 |
| `second-fault`, 1: the second crash; the second pause, p99 | 526; 992 | 535; 892 |
| `phone-crash` at two fifths of its size, 2: 150 ms with 10% loss | 331; 772 | 421; 497 |
| The same: 250 ms with 5% loss | 494; 502 | **598; 2,079** |
| The same: 400 ms with 10% loss | 777; 1,250 | **1,228; 3,061** |

| [12 machines with packet-limited links](peak-runs.md#short-runs-on-12-nodes-the-moving-transports-gate), before the pacing | Two links, one run | Moving transport, two runs |
| --- | --- | --- |
| Restore p99 after a crash; a pause | 804; 866 ms | 614, 427; 735, 705 ms |
| A lost zone: restore p99; audio gap p99 | 1.9 s; 230 ms | **2.3, 8.3 s; 502, 538 ms** |
| Reclaims; resumes | 0; 9,031 | **514, 520; 13,918, 14,035** |
| Rooms that returned within 7 s of the paused node's return | 97 | 37, 25 |
| Video pauses; violations | 2,550; 0 | **21,168, 19,328; 1,186, 2,393** |

The zone's own rooms took the same path in both settings, so the difference arose elsewhere. With the flag, fewer rooms had returned from the previous fault, so the fullest survivor had 1,343 and 1,399 people instead of 1,237. The hosts were also a little noisier.
We could not separate these causes, because no further run on real links was possible.

With the flag as the default, the Go tests with real processes passed once, except for two that assume a keyframe or one rollover counter. No fault scenario had a needless activation, in 40 runs on a saturated machine.

| What stands in the way | Cause | Next step |
| --- | --- | --- |
| Each lost standby costs its owner a claim, and each of its clients a resume. A zone does that to a third of the healthy rooms | The remainder of a grant [needs the claim and the client's vote](two-winners.md), and every claim starts an epoch | A conditional write within the epoch that fences only the standby. It needs its own proof |
| On a long path with heavy loss, a keyframe is faster | A continued video needs every packet of the outage, and a keyframe has parity | Parity for the outage, or a keyframe after the first failed repair |
| Rooms return more slowly | Not traced. A planned move waits for confirmations, and a reclaim is a recent move of its room | Trace it in the overload model, which has no moving transports yet |
| A planned move costs two handshakes per client instead of one, and leaves the room without second links until then | The previous owner has no transport left | Continue the second transport there |
| The mirror takes 10% more CPU time, also on nodes that are then too full to use it | It does not know their load | Stop it on a node that has been short of capacity for long |
| A room with a negotiating client uses its second links. That costs 4 to 5% of the field load's cameras a keyframe | The standby has only stable negotiations | Mirror the outstanding offer. Its new SSRCs belong to the owner, so its tracks would start two round trips later than on two links. Not built |
| Rooms with one incapable client gain nothing, but pay for the mirror and for a reclaim at each lost standby | The owner mirrors each transport that can move | Mirror only rooms that can move |
