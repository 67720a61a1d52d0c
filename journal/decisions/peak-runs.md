# The peak on many machines

The starting point is [the collapse of 22e1635](peak-with-media.md). These runs use `bench/peak`, with the same rooms, faults and kind of machines, and add one durable
message per person and minute.

## Run 1: the loops are broken, and load is not yet measured

**Question.** The [overload model](overload-model.md) says that the collapse is gone, but 32 cores carry only 20 real nodes with 1,000 people. Does it hold with
real media on 60 nodes, and which of full links, stalling hosts and starved clients does the most harm? The answer decides what
measured load and the relay must handle first. No smaller cluster answers it: the amplification grew with the number of nodes, and the links fill only at the real rate.

**Rule, fixed before the run.** A machine is starved if its host withholds over 15% of its CPU time during the measured phase.

One run of 45bbd32, 114 core-hours. All 180 generators reported. 37 were on starved machines; the restore times are those of the other 35,910 people, in seconds.

| Phase | Limit | Measured | Why the last were last |
| --- | --- | --- | --- |
| One join: p50; p99 | 0.2 to 1.0 | 0.74; 2.2 | |
| Crash at 15 s: p50; p99 | 0.15; 0.37 | 0.25; 1.02 | |
| Crash at 30 s | 0.15; 0.37 | 5.6; 32 | Its rooms filled the links of their new nodes, and video was paused |
| Pauses at 45 and 75 s | 0.38; 0.60 | 0.53; 43 and 0.46; 41 | The same |
| A zone is lost | 0.38; 0.60 | 0.66; 44 | Every survivor's link was full. 27% of the audio was lost |

| CPU time of the nodes' machines | Computing | Kernel | Disk | Idle | Withheld |
| --- | --- | --- | --- | --- | --- |
| Before the faults | 29% | 29% | 0% | 31% | 11% |
| While the zone was lost | 33% | 37% | 0% | 23% | 7% |

The coordination no longer collapsed: 7,260 moves against 28,700, 227 suspicions against 3,500, and store traffic 4 times its steady rate against 25.
Every acknowledged change and message survived. The median node used 1.8 cores before the faults and 3.5 at most, so the machines waited for their links. The causes, worst first:

1. **Retransmissions amplify a full link.** The survivors were asked for about 300,000 packets a second and sent 350,000 to 535,000, of which 30 to 45% were retransmissions.
   Lease renewals, peer dials and signaling shared that queue. That also explains the violations of check 17: all 14 were offers that had no outcome within 5 to 8 s, 13 of them during or just after the zone's loss.
2. **Subscribers' limits fell for loss that was the node's,** and stayed low. There were 429,000 video pauses, on links without a bandwidth limit.
3. **3,944 moves were `unreachable`,** 180 of them before any fault. Clients took loss, or their own lack of CPU time, for the owner's silence.
4. **Standbys were concentrated.** One node's rooms went to 6 or 7 nodes. In the zone's loss, one survivor got 113 rooms and another 6. Nodes that returned stayed nearly empty.

**Wrong guesses.** I expected stalling hosts to do the most harm. Hosts that lost 20 to 39% of their CPU time were slow, but caused only two or three false suspicions.
I also took the workload for constant. Its random changes open muted microphones, so it grows from 7.7 to about 12 million packets a second by the time that the zone is lost.
That is more than 40 of these links carry, so this test cannot be passed without shedding. The run of 22e1635 had the same growth.

## Run 2: shedding, measured load and the relay

**Question.** The node's overload controller, learned link capacities, evenly spread standbys and the relay each pass on one machine, with an emulated link of a fixed rate.
Do they work together on 60 real links, whose rate varies with their hosts, and what limits the restore time then? The changes are now undone after 3 s, so the load stays at the stated 7.7 million packets a second.

One run of c543c8a with default settings, 114 core-hours. The restore times are those of the 39,150 people on machines that were not starved, in seconds.

| Phase | Limit | Measured | Why the last were last |
| --- | --- | --- | --- |
| One join: p50; p99 | 0.2 to 1.0 | 0.64; 8.1, and 176 at most | Their nodes took themselves for full, and deferred them |
| Two crashes: p50; p99 | 0.15; 0.37 | 0.33; 0.58 and 0.28; 0.46 | |
| Three pauses | 0.38; 0.60 | 0.44 to 0.45; 0.63 to 0.78 | |
| A zone is lost | 0.38; 0.60 | 0.49; 45 | Survivors shed video, and the rooms did not go back when the zone returned. 14% of the audio was lost |

The nodes' machines computed for 26% of the time, spent 30% in the kernel, were idle for 36% and lost 8% to their hosts, before and during the zone's loss alike.
No room moved before the first fault, 21 moves were `unreachable`, and retransmissions stayed under 9% of the packets. 99% of the zone's rooms were claimed within 1 s. The new causes, worst first:

1. **False link overloads.** Most nodes declared their link full before the zone was lost, typically at 85,000 to 150,000 packets a second, and several of them later carried over 200,000.
   The likely trigger is a short stall of a link, or of the one machine with two thirds of a node's subscribers. So 1,300 videos a second were paused without a fault, joins waited, and no node seemed to have spare capacity.
2. **Rooms returned too slowly.** 20 s after the zone's return, its nodes had at most 16 rooms each, while the survivors still shed a fifth of all packets.
3. **The spread was still uneven,** with 7 to 98 rooms per survivor. Five survivors with an average share carried all of it, at 230,000 packets a second.

## Run 3: a link must prove full

**Question.** A node now sheds only for a link that stays full, reports a capacity only after 5 s, and refills returning nodes sooner. The pattern of stalls that misled it exists only on these hosts.
Are the pauses without a fault gone, and does the cluster recover within 10 s of the zone's return?

One run of 15917157 with default settings, 122 core-hours. **It was much worse, and it does not answer the question,** because these hosts were slower: an idle node used a fifth more CPU time, and the median survivor's link carried at most 184,000
packets a second for 3 s, against 228,000 in run 2. The steady load was thus about three quarters of a link, and the zone's loss more than all of it. It does show where the system breaks.

| Phase | Limit | Measured | Why the last were last |
| --- | --- | --- | --- |
| One join: p50; p99 | 0.2 to 1.0 | 0.71; 6.6. 2,527 joins failed or were late (check 18) | Every node deferred them |
| Two crashes: p50; p99 | 0.15; 0.37 | 0.39; 65 and 0.47; 109 | All nodes were shedding video |
| Three pauses | 0.38; 0.60 | 0.86 to 1.2; 117 to 124 | The same |
| A zone is lost | More than the links carry | 22; 82 | 43% of the audio was lost, and the cluster had not recovered 20 s after the zone's return |

The nodes' machines computed for 30% of the time, spent 37% in the kernel, were idle for 26% and lost 7%. Saved changes and messages still held, but 51 sessions had not resumed at the end. The run showed two new loops:

1. **Relief without spare capacity.** 654 rooms moved before the first fault, and 20 to 35 a second afterward. A target whose link had not filled yet counted as 40% loaded. Each move costs keyframes and handshakes, and on this test bed it also
   puts the third of the room's clients that shared its host on two links. The median link went from 133,000 to 160,000 packets a second with no more media, though only part of that is the moves', and nearly every node had been overloaded by second 30.
2. **Relays on full links.** After the zone's loss, owners discarded 8,339 transports for lack of media and offered relays, which use the same full link. Relayed packets rose to 200,000 a second and peer traffic to 72 MB/s, and both were still rising.

**Lesson.** Two runs on borrowed hosts are not a comparison. Each run needs the rate at which its links end, which `peak summarize` shows as the nodes' highest packet rate.

## Run 4: no moves and no relays without spare capacity

**Question.** While overload is common, rooms now move only to much emptier nodes, and an overloaded owner starts few relays. The model's nodes shed exactly and steadily, so it did not show run 3's loops and cannot show that they are gone.
Are they, and run 2's false overloads too? This run also gives the manual's figures.

One run of b0db9171 with default settings, 120 core-hours, on the noisiest hosts so far: 21 of the nodes' machines and 62 generators were starved, and the median survivor's link carried at most 211,000 packets a second.
The restore times are those of the other 29,580 people, in seconds. The rule does not exclude people whose *node* was on a starved machine.

| Phase | Limit | Measured | Why the last were last |
| --- | --- | --- | --- |
| One join: p50; p99 | 0.2 to 1.0 | 0.73; 7.9. 240 joins or requests had no outcome | Not traced. A node that sheds for lack of CPU time still defers joins |
| First crash: p50; p99 | 0.15; 0.37 | 0.25; 0.51 | |
| Second crash | 0.15; 0.37 | 0.31; 54 | Video stayed paused. Audio was back after 0.70 at p99, over both crashes |
| Three pauses | 0.38; 0.60 | 0.48 to 0.80; 24 to 50 | The same |
| A zone is lost | More than most links carry | 0.60; 64 | 16% of the audio was lost. 20 s after the zone's return, the nodes still sent only two thirds of the steady rate |

The nodes' machines computed for 28% of the time, spent 32% in the kernel, were idle for 29% and lost 12%.

- **The relay's loop is gone:** 139 discarded transports against 8,339, and 6,000 relayed packets a second against 200,000. Peer traffic peaked at 15 MB/s against 72.
- **A single node's rooms now spread** over 11 to 16 nodes, with at most 12 each. All but a few survivors got 23 to 58 of the zone's.
- **Rooms still move without a fault:** 363 before the first one, 35 of them twice or more, and about 10 a second afterward. 433 claims were `reclaim`, probably handovers that their targets refused.
- **Video is still paused without a fault,** about 2,500 times a second. Rooms that no fault touched lost 14% of their packets and 4.9% of their audio.
- 835 rooms went back in the 20 s after the zone's return, against 131 in run 2.

## After run 4

Run 2 had the best figures, with the older code on the best hosts, so these runs cannot tell whether the later changes helped. They may have done harm: the links of run 4 were only 8% slower, though twice as many hosts were starved.
The suspects are the relief of nodes that shed briefly, and the later start of shedding. Run c543c8a and the current commit alternately on **one** set of hosts before changing more.

The nodes wait for their links, not for CPU time: the steady load is 60 to 75% of the median link here, and a lost zone adds half. So the remaining gains are in sending less, and in shedding without flapping:

1. A node cannot yet tell a full link from a slow or stalling host for long. It flaps between the causes `link` and `cpu`, and each flap pauses video and can start moves.
2. Packets that are not first copies of media were 8% of the output before any fault in run 3, 5% in run 4 and 2.6% in run 2: retransmissions and hedged audio. A nearly idle node also has 3,000 more packets a second than in run 2, probably for its 16 partners.
3. The overload model showed none of this, because its nodes shed exactly and its full links lose no client packets.

## Short runs on 12 nodes: what fills a link

**Question.** Run 4's metrics show two things that no local run has. A healthy node pauses nearly all of its 1,700 videos for a loss of a few seconds. And under loss, the packets that it *receives* rise by a third.
What are those packets, do c543c8a and b0db9171 differ on one set of hosts, and does a lower camera bitrate avoid the pauses? Each of these concerns one node and its link, so 12 nodes and 27 machines are enough.
The runs are shortened: joins over 20 s, a crash at 12 s, a pause at 27 s, and the zone from 42 to 57 s.

[The camera reduction](camera-reduction.md) has their results.

## Run 5: cameras are reduced before they are paused

**Question.** On 12 nodes, a lost zone is now restored in 1.5 s. Does that hold on 60, with seven faults before it and the usual fifth of starved hosts, and do the rooms return within 10 s?
The cameras now follow their node's limit, as a browser's do.

One run of 1d3fc206 with a trace, 114 core-hours. **It does not hold on these hosts,** which were the slowest so far: 19 of the nodes' machines and 28 of the clients' were starved, and even the others' interfaces dropped packets from 140,000 a second on.
The restore times are those of the 26,430 people on machines that were not starved, in seconds.

| Phase | Limit | Measured | Why the last were last |
| --- | --- | --- | --- |
| One join: p50; p99 | 0.2 to 1.0 | 0.77; 5.5. 26 people never joined | Their rooms were pinned to starved nodes |
| Two crashes: p50; p99 | 0.15; 0.37 | 0.28; 54 and 0.23; 1.7 | Their standby's host withheld half of its CPU time, and shed video throughout |
| Three pauses | 0.38; 0.60 | 0.47 to 0.90; 4.3 to 14 | The same. Two of the owners were noisy, so they had used up the budget for hedged audio and got the longer wait |
| A zone is lost | More than the links carry | 0.66; 35 | Survivors needed about 215,000 packets a second with reduced cameras, and their links carried 175,000 to 210,000. 10% of the audio was lost |

The nodes' machines computed for 27% of the time, spent 30% in the kernel, were idle for 29% and lost 14%. Untouched rooms lost 1.5% of their packets and moved 5 times, against 14% and 1,047 in run 4.
No claim was a `reclaim`. The traces showed three defects:

1. **The fix for woken nodes was wrong.** It cleared the report of a room without transports, but a stopped replica keeps its transports. A report now expires after 1 s on a node with spare time.
2. **Copies of audio took 15,000 packets a second** of each survivor's link once the new standbys were linked, although a node that sheds does not hedge. It now refuses them.
3. **A noisy owner's false alarms left no budget** for its failure: the audio gap was 548 ms at p50. A silence of 120 ms now has a reserve.

## Short runs on 12 nodes: the moving transport in a lost zone

**Question.** Do run 5's three fixes and the replacement of overloaded standbys work on real links? And is a lost zone better or worse with `--moving-transport`, which saves the keyframes, but resends the outage and adds checkpoints?

One run each of 6c8d9f90, in this order, 29 core-hours. The hosts were noisier in the later two: 6 and 2 of the nodes' machines were starved, and 3 and 5 of the clients', against 2 and 1.

| | Crash; pause, p99 | Zone p50; p99 | Zone's audio lost | Moves of untouched rooms | `reclaim` |
| --- | --- | --- | --- | --- | --- |
| Default settings | 0.43; 0.84 s | 0.47; 2.7 s | 1.4% | 0 | 0 |
| `--moving-transport` | 2.4; 1.0 | 3.0; 26 | 21% | 347 | 698 |
| Default settings, and `--fixed-bitrate` | 0.50; 1.6 | 0.61; 23 | 3.6% | 0 | 0 |

With default settings, 334 of the zone's 402 rooms were back 10 s after its return, and nothing was paused from then on. The moving transport must stay off: a full link loses its resent packets and checkpoints, and each lost standby costs a claim.
Cameras that ignore the limit leave the node only the pause, so the reduction is what restores a zone in seconds.

The slow 1% of the first row were on one node, which shed for 1.5 s before its inherited cameras had followed the reduction. It now waits for that. Woken nodes still took the packets in their sockets for a backlog, for 4 s.

## Runs 6 and 7: the manual's figures, and a load that the links carry

**Question.** What does the peak give with run 5's fixes and with standbys that avoid overloaded nodes? If a lost zone is again more than these links carry, the same hosts then get two thirds of the people:
that tells whether anything but the links' capacity stands in the way at 60 nodes.

Both ran a32d85af with default settings. The second was meant for the same hosts, but its start time had passed, so it ran on others. Together they took 247 core-hours, about 20 of them for that mistake.
The restore times are those of the people on machines that were not starved, in seconds.

| Phase | Limit | Run 6: 45,000 | Run 7: 30,900 | Why the last were last |
| --- | --- | --- | --- | --- |
| One join: p50; p99; max | 0.2 to 1.0 | 0.70; 3.5; 82 | 0.71; 2.0; 3.7 | Not traced |
| Crashes: p50; p99 | 0.15; 0.37 | 0.28; 0.57 and 0.23; 1.8 | 0.19; 0.45 | In run 6, the second was a starved node |
| Pauses | 0.38; 0.60 | 0.41 to 0.67; 0.96, 1.5 and 9.2 | 0.41 to 0.43; 0.60 to 0.61 | The 9.2 s fall to 0.64 without the 60 people whose rooms began on a starved node. The others were not traced |
| A zone is lost: p50; p99; max | 0.38; 0.60 | 0.48; 17; 19 | 0.44; 0.65; 1.9 | In run 6, 12 of the 40 survivors shed much of their video |

| CPU time of the nodes' machines | Computing | Kernel | Disk | Idle | Withheld |
| --- | --- | --- | --- | --- | --- |
| Run 6 | 24% | 29% | 0% | 38% | 10% |
| Run 7 | 18% | 25% | 0% | 50% | 7% |

In both, nearly all of the zone's rooms went back within 10 s of its return, and no claim was a `reclaim`. Run 7 is within 1.1 times the limit of two links for a pause and a zone, so at 60 nodes nothing but capacity stood in its way.
It had 141 evacuations, 79 of them during or after the zone's loss. The restart at 95 s lost no audio in either run, but its audio gap reached 0.7 s in run 7, which was not traced.

## Short runs on 12 nodes: long audio packets

**Question.** A survivor of the zone needs a sixth more packets than its link carries, and half of them are audio. [Packets of 60 ms](long-audio-packets.md) should save a third of the link.
Do they come soon enough in a takeover, and does the return to 20 ms cause new loss? Only these links have the packet limit and the stalls. The runs alternate with 15c6ba23 on one set of 27 machines.

They took 29 core-hours, and [that entry](long-audio-packets.md#results) has the results.

## Run 8: long audio packets

**Question.** With long packets a survivor needs fewer packets than a node did before the fault. Does the peak then hold on 60 nodes, with their starved hosts and the rare trials of short packets? If not, what is next in the way?

One run of 32037b6e with a trace, 121 core-hours. 8 of the nodes' machines and 11 of the clients' were starved. The restore times are those of the 37,830 people on other machines, in seconds.

| Phase | Limit | Measured | Why the last were last |
| --- | --- | --- | --- |
| One join: p50; p99; max | 0.2 to 1.0 | 0.64; 2.2; 10.7 | Not traced |
| Crashes: p50; p99 | 0.15; 0.37 | 0.26; 0.46 and 0.27; 0.84 | Waiting for video. Detection took at most 0.25 at p99 |
| Pauses | 0.38; 0.60 | 0.43 to 0.65; 0.62, 1.2 and 1.0 | Detection. The owner of the second had just reported a full link |
| A zone is lost: p50; p99; max | 0.38; 0.60 | 0.46; 2.5; 6.5 | About five survivors lost 15 to 50% for up to a second, and their keyframes had to be repeated. 1.7% of the audio was lost |

The nodes' machines computed for 26% of the time, spent 29% in the kernel, were idle for 37% and lost 8%. During the zone's loss the median survivor's link had 137,000 packets a second, as many as before the first fault.
The trace showed that **the links' capacity is no longer the cause of most loss.** A node began to lose over 10% about four times a minute, nearly whatever it sent:

| Output before the loss, thousand packets a second | 60 to 80 | 80 to 100 | 100 to 120 | 120 to 140 | 140 to 160 | Above |
| --- | --- | --- | --- | --- | --- | --- |
| Starts of loss per minute, on hosts that withheld under 8% | 1.5 | 4.0 | 3.3 | 3.6 | 2.5 | 7.6 |
| On the others | 3.2 | 5.6 | 6.1 | 4.4 | 6.3 | |

A node sends less after a loss, so the left columns have the noisier moments, and the table understates the effect of the rate. These are stalls of the host or its tunnel, and a queue of 2,000 packets covers 15 ms of them.
I had planned to keep the cameras reduced for longer, and dropped that for this table. The stalls misled the node in three ways:

1. **Three of them in 10 s counted as a full link,** and 29 of the 60 nodes reported one. That caused most of the 500 evacuations, and made overload seem common just when one starved node needed relief. It now takes 20 s.
2. **Such a node gave up half of its rooms,** because it compared its reduced output with the full demand. It then looked empty, and got more of the zone than its host could carry. A long packet now counts as three, so rooms leave only until the cameras fit.
3. **It paused video while the loss was already ending.** It now waits while the loss falls by 30% per window.

## Short runs on 12 nodes: the moving transport's gate

**Question.** Do those three rules end the needless moves? And is a lost zone with `--moving-transport` now no worse than without it, as [the gate](moving-transport.md) requires? The two settings alternate on one set of 27 machines.

One run per row of 18b73934, in this order, 28 core-hours. Times are for people on machines that were not starved. The hosts withheld a little more CPU time in the first row.

| | Crash; pause, p99 | Zone p50; p99 | Zone's audio lost | Moves of untouched rooms | `reclaim` | Video pauses | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--moving-transport` | 0.61; 0.74 s | 0.54; 2.3 s | 0.6% | 241 | 514 | 21,168 | 1,186 |
| Default settings | 0.80; 0.87 | 0.47; 1.9 | 1.5% | 0 | 0 | 2,550 | **0** |
| `--moving-transport` | 0.43; 0.71 | 0.55; 8.3 | 2.4% | 274 | 520 | 19,328 | 2,393 |

With default settings no room moved without a fault. The moving transport saves a third to three quarters of a single fault's keyframes, but each lost standby costs its owner a claim, and the zone is worse.

**Long packets had broken the prediction of a takeover.** It waited for 30,000 hedged packets a second, and an owner that had asked for long packets caused only 13,000 to 21,000. The three survivors that I traced therefore reduced nothing
until they lost packets, one of them 60%. A standby now counts the clients whose owner is late. That does not depend on the packets' size, and it also works for browsers that send no copies.

## Run 9: the last code, on 42 nodes

**Question.** Do run 8's three rules and the new prediction remove the evacuations, the paused video and the zone's slow percent, through all faults and with starved hosts? And does the move after 120 ms of silence stay inactive on such hosts?
The remaining budget for machines allows 42 nodes, with the same 750 people each.

One run of c34be835, 74 core-hours. 8 of the 42 nodes' machines were starved, three of them by 34 to 42%. The restore times are those of the 25,980 people on other machines, in seconds.

| Phase | Limit | Measured | Why the last were last |
| --- | --- | --- | --- |
| One join: p50; p99; max | 0.2 to 1.0 | 0.69; 2.2; 6.5 | Not traced |
| Crashes: p50; p99 | 0.15; 0.37 | 0.26; 0.47 and 0.39; 1.9 | Not traced |
| Pauses | 0.38; 0.60 | 0.41 to 0.47; 0.61, 0.61 and 0.66 | The keyframe's round trip on the poor links, as in the limit |
| A zone is lost: p50; p99; max | 0.38; 0.60 | 0.46; 7.4; 19 | Two survivors on starved hosts paused 7,545 videos, and all others 358 |

The nodes' machines computed for 23% of the time, spent 27% in the kernel, were idle for 41% and lost 9%.

- **The false full links are gone.** Six nodes reported one, against 29 of 60 in run 8. Five of them withheld over 15% at the time, and the sixth had its clients on a host that withheld 57%. Evacuations fell from 8.3 to 6.0 per node.
- In the takeover's first three seconds, the median survivor's interface dropped 800 packets a second, and three of the 28 over 12,000.
- **The move after 120 ms did not stay inactive.** A node's first stall moved 58 of its rooms, 50 s before the measured phase. That is the one wrong guess that the rule allows in ten minutes, and a quarter of the evacuations.
- The zone's p99 is worse than in run 8, because these hosts were. The two runs are no comparison of the code.

In runs 8 and 9 the restart counts 1.8 to 3.5 s at p50, which is the time until its room's turn in the drain. Media continued meanwhile, with an audio gap of 0.95 and 0.21 s at p99.

## What stands in the way

**The hosts, and no longer the links' capacity.** A survivor of the zone sends no more packets than before it, and the nodes' machines are idle for 40% meanwhile.

1. **Starved standbys.** A node whose host withholds a third of its CPU time still has more than its rooms need, so it publishes spare capacity between two overloads, and inherits a full share. A rank by the withheld share would move its standby rooms beforehand. It was not built, because no budget was left to try it on such hosts.
2. **Stalls of half a second,** about four a minute on every host. They lose the keyframes of a takeover that they meet, and a backlog of 200 ms pauses all of a node's video for 1.5 s. A longer interface queue would absorb the shorter ones, but it is the host's setting.
3. **The keyframe itself.** With two links, a pause cannot be restored in under 0.60 s at p99 on these hosts. The moving transport needs none, but it makes a lost zone worse.
