# An overloaded node asks for audio packets of 60 ms

**Problem.** With [reduced cameras](camera-reduction.md), a survivor of a lost zone still needed 220,000 to 260,000 packets a second, and a third of the [peak's](peak-runs.md) links drop packets from 210,000 on.
Audio is then two thirds of a node's output: 98,000 packets a second against 46,000 of video, by the workload's arithmetic. Each has 80 bytes of Opus, so the link and the kernel pay for their number.

## Options
| Option | Verdict |
| --- | --- |
| The node merges Opus frames | It needs no client, and acts at once. But it renumbers packets, on which hedged audio, retransmissions and the index grants rely, and it leaves the input and the copies as they are. Not built |
| Every second frame as RED | A browser would report half of the packets as lost, and request them. Not built |
| `adaptivePtime` with a low `maxBitrate`, by `setParameters` | It would need no offer. Tried in Chromium and Firefox at 20 and 24 kbit/s: both kept 50 packets a second |
| 40 or 60 ms always | It adds that delay to every call, for a node that is mostly far from its limit |
| **The node asks its speakers, and a browser sets `a=ptime`** | Built. Both browsers followed within 300 ms at the same bitrate. A change concealed 4 ms of audio on the way up, and 13 to 27 ms on the way down |

The publisher numbers the long packets, so nothing after it changes. The input, the copies to the standby and hedged audio fall to a third too.
A standby asks as well, and a client applies that when it starts to send there, so inherited rooms need no further round trip.

**Cost of the message.** One per speaker and change, on both replicas: about 500 for a node of the peak. A browser adds one offer, which the peak's Go clients do not.
A real class has about one speaker, so that is about 100 offers for a node, or one for each seventh client. A silent microphone is not asked, because it sends 2.5 packets a second anyway.

## Results
12 nodes on 8-core virtual machines with 750 people each, one shortened run per row, in this order, on one set of hosts. The zone has a third of the nodes. Times are for people on machines that were not starved.

| Build | Crash; pause, p99 | Zone p50; p99 | Zone's audio lost | Packets lost; paused, millions | Violations |
| --- | --- | --- | --- | --- | --- |
| Long packets, which end in three steps of 1 s | 0.46; 0.77 s | 0.50; 5.5 s | 4.8% | 0.52; 0.06 | 211 |
| 15c6ba23 | 0.43; 11.5 | 0.96; 40 | 9.6% | 2.5; 2.2 | 11,668 |
| Long packets again, with one host that withheld 43% | 0.49; 1.9 | 0.58; 4.8 | 7.2% | 0.42; 0.22 | 807 |

In the three seconds after the zone's loss, the median survivor's link had 145,000 packets a second, against 194,000. The takeover itself lost about 2% for 0.4 s.

**The remaining loss was the controller's own.** It returned to short packets 8 s later, the output rose to over 200,000, and up to 54% was lost for 0.6 s, with 1,400 keyframe requests a second afterward.
So short packets now return at once only within the output that the node carried before the overload, and otherwise in trials that are 20 to 160 s apart.
In the controller's model, with a link for 80% of the demand, that alone lowers the loss from 1.2% to under 0.1%, and the time with reduced cameras from 85 to 16 s of 120.

**Wrong guess.** I tried long packets alone for mild loss, to leave the cameras as they are. Its effect shows in the feedback only after 0.85 s, and repairs turn a mild loss into a heavy one sooner, so the cameras always followed. The rule was removed.

## Costs
- 40 ms more delay while it lasts, which is the whole time without a zone. A lost packet is 60 ms instead of 20.
- The limit that pauses video still weighs audio as packets of 20 ms, so it sheds up to half more than it must. Its probes correct that.
- The SDKs of 0.3.0, and Go applications that ignore the request, gain nothing.
