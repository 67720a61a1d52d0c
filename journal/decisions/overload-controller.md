# One controller for a node's overload

**Problem.** Each room shed a share of its own video when its batches were late, and restored it on a timer. That had four defects:

1. Video took up to 20 s to return, and was paused without trying a smaller layer.
2. Audio could not be shed. A room of 99 open microphones ran 300 ms late and dropped packets, and so did every class on a node with twice its load.
3. A node did not notice its own full link. Each subscriber lowered its own limit instead, and recovered alone.
4. Loss caused more packets. After the loss of a zone at the peak, 35 to 45% of the survivors' output were retransmissions.

[docs/media.md](../../docs/bandwidth.md#overload) has the rules. This entry has the reasons.

## Who loses first
| Option | Verdict |
| --- | --- |
| The same share for every room, as before | The neighbors of an oversized room pay for it |
| Max-min fairness among rooms | It pauses the one camera of a class of 40 before the HD video of a pair |
| **Max-min fairness among subscribers** | Built. It is one number for the node, and each subscriber applies it with the allocation that a small link already has |

One bitrate alone would silence a class of eight microphones while pairs keep their video, so the loudest 12 are exempt until all video is gone. Twelve covers a class of 40 with a fifth of its microphones open.

Equal streams cross a common limit together, so the limits are spread by 25%. The backoff of a subscriber's paused streams does not apply under the node's limit: the controller would raise
its budget without an effect, until all streams returned at once. A hysteresis of 10% replaces it.

## CPU time
A stall and an overload both delay a batch. Only after a stall does the delay fall, so the test is whether it falls by a fifth of the elapsed time. That replaced the reading of the process's CPU time.

| Wrong guess | What showed it | Change |
| --- | --- | --- |
| Three late batches are enough evidence | On a busy machine, one delay of 348 ms after a few late batches cut a room to 37% | The last two must both be late, and the last not catching up |
| A reduction can wait for the next batch | In the model, each batch of a room with three times the node's capacity took three times as long as the previous one, until its report expired | A backlog is divided into batches of 20,000 packets |
| The streams' bitrates stay measurable | In a backlog the measured demand swung between 0.8 and 4.5 Gbit/s, of a true 2.5 | Bitrates use the time of arrival, and no limit rises while rooms are late |
| A datagram's earliest arrival bounds its wait | Over TCP that is the previous read. The fault test `blocked-udp` paused all video for good, also because the idle dispatcher showed no spare time | TCP uses the time of the read. Spare time refers to the current read interval |

The workers' utilization is a poor measure of headroom, because larger batches are cheaper, and because a stopped process looks idle. The budget grows with the share of punctual reads that find an idle worker instead.

## The link
The link can end beyond the socket, so the evidence is the median loss over the rooms. A median over subscribers would follow one class behind its school's uplink.

Capacity is retested with padding. Video that is resumed on trial costs keyframes and is paused again. On a link without a queue, each probe loses about 1% of the packets of its 3 s, before repairs.

| Version | Result |
| --- | --- |
| One budget in bits | On a link that ends at a packet rate, video is a small part of the packets, so it needed several reductions |
| One budget in packets | A link of 160 Mbit/s carried 70, and each probe doubled its bitrate |
| **Both, each with padding of its own size** | That link carried about 40% of the video after 6 s |

**The first rule for a full link was wrong.** It needed two windows of 200 ms with loss. At the peak, on shared virtual machines, 49 of 60 nodes then declared their link full without a fault,
often at half of what they later carried, and paused 1,300 streams a second. The links, or the machine with two thirds of a node's subscribers, were slow for a moment. The cluster kept those capacities for minutes, and deferred joins.
In the loss of a zone, some nodes made the opposite mistake: their subscribers' hosts were saturated too, so less arrived after each reduction, and they took the loss for the subscribers' own for 30 s.

The cause of the loss tells the cases apart. If the output has not risen, the link has just carried it, and the evidence must last 1.2 s. If it has, one window can suffice, and the loss is never dismissed.
The queue is that of a window's fastest packet, which a stall does not raise. The cluster learns of a limit only after 5 s.

Subscribers' estimators react sooner than the node's median. One node with 238 people and seven dips of its link, six of 100 to 800 ms and one of 2 s, one run each:

| Build | Subscribers with a pause, per short dip | Violations |
| --- | --- | --- |
| The node undoes their limits | 68 to 130, for 100 to 200 ms | 82, for flapping |
| **Coincident limits only pace for 400 ms** | 1 | 0 |

The dip of 2 s sheds for 3.3 s, and is not reported to the cluster.

## Repairs
A node-wide token bucket would let a few subscribers take the others' retransmissions. The node only decides when to ration, and each subscriber then has its own share.

## A subscriber's own link
Most first limits follow a brief congestion. The link model with dips to 30 to 80% of the demand for 0.2 to 1 s, 1% loss, with and without stalls, in 12 variants of 48 dips each:

| | Paused video per dip | Audio lost |
| --- | --- | --- |
| The first probe after 2 s, and its wait doubles after an ended limit | 3.1 to 5.5 s | 1.1 to 2.3% |
| **After 700 ms, without that doubling** | 1.4 to 2.2 s | 1.0 to 2.5% |

The earlier probe moved the phase of `TestProbeAfterAStallDoesNotFloodALimitedLink`, which then built a queue of 544 ms. The stall allowance of a probe fell from 100 to 80 ms, and that test now tries 30 phases instead of 10.

Audio is shed for a link only if that also shows a queue, because random loss alone can cause a limit below the audio's bitrate. With 15 microphones on 450 kbit/s, the limited half of a class kept six of them, and lost 2 packets after the first second.

## Results
"Before" is a0c13da, except for `full-link`, where it is c35c3c3. Lost audio omits announced pauses. The builds also differ in the cluster's moves, and from the second row on in its pacing of joins.

| Scenario | Machine | Before | After |
| --- | --- | --- | --- |
| `join-overload` without paced joins, 3 runs each | Idle, 32 cores | The running classes lost 7.0, 5.6 and 1.5% of their audio. Video was back 15 to 17 s after the last extra participant left. Delay p50 44 to 91 ms | 0, 0.9 and 0.3%, and 12 to 15% were shed. Video was back before the last one left. Delay p50 7 ms |
| `join-overload` with paced joins, 3 runs | The same | | Nothing lost or paused, and no violation |
| `two-core-hd-crash`, 1 run each | The same | 342 violations for long pauses; delay p99 287 ms | 386; 209 ms. Neither lost audio |
| `oversized-room`, 1 and 2 runs | The same | Delay p50 307 ms, p99 1,065 ms; 3 violations. On a shared machine, 370,672 | 19 to 25 ms and 406 to 447 ms; about a third of the microphones shed; no violation. Its neighbors lost and paused nothing |
| `two-core-crash`, 1 and 2 runs | The same | 389 violations for long pauses; delay p99 254 ms | No pause after the joins, and no violation; 26 to 29 ms |
| `full-link`, 3 runs each | 4 shared cores | 680 to 946 audio packets lost, 90 to 104 of them after 2 s. Video was back 6.7, 8.9 and 24 s after the link | 298 to 381, and 0 to 6. After 1.1 to 2.5 s |
| `starved-node`, 1 run | The same | The rooms were taken over after 10 s | No audio lost. Video was paused for at most 6 s, until its room had moved |

Three nodes of 168 people, on links that end at 75,000 packets a second, lost one of them. The survivors were asked for about 90,000 and 115,000. Of about 150,000 audio packets a second, they lost 15,300, 4,100 and 1,400 in the first three seconds,
and one after that. That was one run on a shared machine, with a link emulator that charged every datagram 1,000 bytes.

## What remains
- In `two-core-hd-crash` the survivors lack CPU time to the end. Their paused streams swing between 250 and 2,400, with a period of about 6 s (M1). We guess that an idle worker overstates the headroom of two cores,
  and that the keyframes of returning 720p video cause the next backlog. Slower growth near the level of the last backlog is untried; it would also delay the return after a real end.
- A node whose joins take its CPU time can still be over 1 s late before it has shed enough, and then drops audio (M2). It decrypts and caches the video that nobody receives.
- A node learns nothing of its incoming direction. It only shares the packet rate.
- The first reduction after a takeover can be too small, because its one window understates the loss. The second follows 0.8 s later.
- A slide of 110 kB takes at least 1.15 s on 1 Mbit/s beside the tutor's camera and audio. The screen of `class-weak` therefore has gaps of over 1 s, which are no pauses. Only a smaller slide would end them.
