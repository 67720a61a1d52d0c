# Hedged audio

## Problem

[Restore time was at the limit of its design](time-to-restore.md). A failed owner silenced a class for the detection time plus a round trip, and all of that audio was lost.
Detection could not be shorter, because a false suspicion moves a room and costs a keyframe per camera.

The load report had no figure for what a listener notices, so that came first: the longest gap between two audio packets, the packets lost and the keyframes sent, per class of link.

## Design

[docs/media.md](../../docs/media-failover.md#hedged-audio) describes it. The standby already has a negotiated link to everyone. If it also has the audio, it can forward that on a guess,
because a wrong guess costs only duplicates. The limit of the gap is then the detection time plus one packet interval and the link's jitter: 20 to 60, 20, and 5 to 40 ms.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a subscriber tell a duplicate? | A number from the publisher, in a header extension | The timestamp: a looped clip repeats it, and it shows no loss |
| Who knows that a packet is a copy? | The publisher marks it. Each packet is an original on exactly one link, so SDKs of 22e1635 get what they got before | The replica's role: two replicas are active for a moment in every move |
| How is support negotiated? | A STUN attribute, as for parity | `a=extmap`: it adds a line to every audio section, and a browser would see an id that it may allocate itself |
| Where does the replay start? | By time, from the last heartbeat less a margin | The owner's last forwarded number of each track in its heartbeats: they would grow with the node's tracks |
| How do copies obey mutes and permits? | They pass through the same cache, table and `Sender` as originals, whose restart already makes earlier packets unreachable | A buffer of its own, which would need each of those rules again |
| Who repairs a clock that stopped in a mute? | The publisher. Two nodes would add different offsets to one packet | |
| Do copies have transport-wide numbers? | No. An estimate from audio alone would have limited the link to about 50 kbit/s after an activation | |

## What each step gained

These are single runs of a tenth of the field load (84 participants) on four cores of a busy machine. Each cell is the longest gap in ms, and the audio packets lost.

| Step | Crash | Pause | Cut off from its clients | Planned restart |
| --- | --- | --- | --- | --- |
| Before | 250; 1,126 | 527; 3,167 | 743; 5,059 | 295; 0 |
| Copies, late heartbeats and silence reports | 95; 13 | 95; 16 | 311; 11 | 68; 0 |
| A round trip more of replay; a closed port is late at once; a silent media port is late | 81; 0 | 84; 0 | 101; 1 | |

- **The first losses** were all on the 150 ms links. The owner had lost those packets before the fault, and died before their retransmission. The margin now includes a round trip.
- **A silence report takes 100 ms plus a round trip,** so it cannot meet 150 ms on a slow link. An owner that is cut off from its clients knows that itself within one heartbeat, because its port reads nothing. It now says so.
  Reports remain for a stuck room, a quiet node, and a client that alone loses the owner.
- **A planned restart gained too.** Audio no longer waits 250 ms for the previous node.
- **A wrong guess:** that the heartbeats notice a crash first. A client's resume made the standby probe the owner, and activate, before that in about half of the rooms. The activation then replayed 600 ms of
  every stream: 37,000 to 57,000 duplicates on the field load, against 22,000 to 25,000 after a pause, and the median restore of video rose from 166 to 190 ms. A refused probe now starts the short replay first.

- **A window of 350 ms was too short** for an owner that only receives nothing, which is replaced after 800 ms. Lateness is now repeated for a second.
- **Silence reports first required a link without any packet.** They now require a link without audio, and the standby ignores them unless it has copies, so a mute costs no budget.
  That change at first excluded audio of 10 packets a second, which the fault test `owner-unreachable-by-clients` found through the checker's new rule.
- **The replay first reached back 600 ms,** so a slow takeover lost audio whenever no trigger had worked. It now reaches 1.2 s. Triggers decide only the gap, and no longer the loss.

## At full size

The field load on a 32-core machine, in three alternating runs of the commit that added copies to the SDK and its parent. Each cell is the range over the runs.

| | Crash before | After | Pause before | After |
| --- | --- | --- | --- | --- |
| Longest audio gap, p50 | 117–129 | 65–75 | 344–361 | 50–77 |
| p99 | 260–271 | 124–142 | 473–502 | 79–113 |
| Audio packets lost | 11,568–13,493 | 0–1 | 38,597–39,453 | 1–2 |
| Nodes' CPU-seconds | 62–68 | 65–69 | 63–69 | 64–68 |

With the short replay after a refused probe, a crash has 27,000 duplicates and a p99 of 84 to 118 ms in six runs. [docs/performance.md](../../docs/performance.md#the-field-load) has the last three, in which the nodes used 69 to 75 CPU-seconds against 65 to 70 for 22e1635.
The gap is within twice its limit of 60 ms, and what remains is the packet interval, the jitter, and a detector that reads heartbeats every 20 ms.

Still open: one run of `field-unreachable` had a gap of 606 ms
and lost 100 packets on the slowest links, with the replay of 600 ms; the cause was not traced, and three runs with the longer replay lost one packet each. A subscriber's budget lasts 2 s, so a second one-way partition within 40 s had a gap of 766 ms on a node too quiet to report its silent port.

## The replay delayed video

After a crash, video returned 25 to 50 ms later than with 22e1635. A shortened `field-crash` on a quiet 32-core machine confirmed the replay as the cause. Each cell has the p50 of the seeds 101 to 104, in ms.

| Nodes | Detection | All media | Duplicates | Audio packets lost |
| --- | --- | --- | --- | --- |
| 22e1635 | 61, 58, 76, 66 | 169, 160, 195, 174 | 2,100 | 12,500 to 12,900 |
| With the replay | 90, 73, 88, 67 | 217, 205, 194, 177 | 22,600 to 26,000 | 0 to 1 |
| Without any replay | 54, 69, 83, 69 | 154, 173, 171, 175 | 1,200 to 1,900 | 3,100 to 4,800 |

About six of seven replayed packets were duplicates, and they preceded the activation on every link. The first replay of a stream now sends only the silence and 40 ms more. It gives the older copies sequence numbers without sending them.
The subscriber takes those for a lost start, and the SDK cancels the NACK for each one that it has merged. With 80 participants, the duplicates fell from 1,702 to 697, and no audio was lost.
The price is that an older packet that is really missing arrives a round trip later.

The host was starved during the runs after the change, and only two were usable: 174 and 184 ms at p50, with 13,500 and 17,700 duplicates. So the gain is likely, but not established.

The first attempt sent the older copies one at a time, every 20 ms. The subscriber would have asked for them anyway, as a lost start, so that only added a queue.

**The target of 130 ms is not met.** Detection takes 55 to 80 ms at p50 with any of these nodes, and the wait for a frame and two trips about 110 ms, or 80 with an immediate keyframe. Only a transport that needs no keyframe removes that wait.

## Cost

A publisher's uplink, with one microphone of 32 kbit/s and no video, rose from 62 to 122 kbit/s and from 52 to 104 datagrams a second, IP headers included.
Nodes exchange no new message, and a heartbeat has one more bit.

**False alarms.** A room's window covers at most a twentieth of the time after a burst of 2 s, which a test asserts. The replay's round trip is not charged, so on 190 ms links the shortest alarms forward about twice that.
A node reports no lateness while more than three quarters of its partners are late.

**A lost zone of 15,000 people.** In the overload model (60 nodes, `-fault zone-loss`), the standbys hedged all 2,000 of the zone's rooms, with one report and one repetition each, and every check of the model held. A stall of the whole store hedged none.
The model has no packets, so those are calculated. The field load has 2.6 audio streams per participant, and a pause replays about 11 packets of each, so the zone costs 430,000 duplicates: 10,700 for each of the 40 survivors.
At 12 µs a packet that is 0.13 CPU-seconds, once. The copies that follow replace what the zone would have forwarded.

## Browsers

A browser has an encoder and a jitter buffer per link, and can neither number nor merge packets. `web/benchmark/audio.js` sends a signal in which each 20 ms has its own tone, and records
the listener's real output from a virtual speaker.

- **An idle jitter buffer starts at once.** The whole gap after a pause was 62 ms with a receiver that had never had a packet, of which about 50 are detection. With one that had been idle for 10 s it was 22 to 56 ms.
  The previous link had a longer buffer in those runs.
- **A false alarm is an echo.** The owner delivers its backlog after a stall, and the listener plays that again: 200 ms after a stall of 180 ms, which is otherwise a silence of that length.
- **Recurring stalls were worse than before.** With a stall of 60 ms every second, a jitter buffer adapts, and the longest gap was 22 ms. With hedging, 120 to 300 ms of 2 s played twice. A browser is therefore hedged only if the owner was not late in the 30 s before.
- **The previous link's concealment plays over the new link** for up to 500 ms, as it otherwise plays alone. With pure tones it was loud in 4 of 15 runs, and first looked like two nodes that both forwarded.
- **Not built:** an owner that drops its backlog for hedged browsers. It cannot know that the standby has forwarded it.

**The default is off in browsers.** [The measurements](../../docs/performance.md#audio-in-a-browser) gain 100 ms in a crash and 320 ms in a pause. But a single short stall and a planned move are worse than without it,
and both are probably more frequent than failures. The worst of five planned restarts had a gap of 144 ms and repeated 160 ms, against 44 and 20. A default needs a receiver that can drop duplicates, such as one transport that moves between the nodes.

## What the packet ids do not replace

No special case of `internal/sdk/splice` could go. Video, browsers' audio and nodes of 22e1635 still need each of them. A Go publisher's audio enters the splicer as one source, and five known issues no longer apply to it.

## An immediate keyframe

Neither SDK encodes video. A Go application does, so `TrackConfig.OnKeyframeRequest` now advises encoding the last picture again, and the load tool's encoder model `immediate` measures that.
It took the p99 of `field-crash` from 389–491 to 341–346 ms, and the median from 174–183 to 135–174.
The default model is unchanged, so that old and new figures compare. The browser SDK already repeats a canvas's last frame when it changes links.
