# Rooms of 250: a selection for each client, and spare streams

## Problem

Release 0.3.0 ends at 100 participants. With that constant raised, a lecture of 1,000 with three publishers worked, but 300 published microphones exchanged 1.8 GB of SDP.
Each subscription has a section, and each join sends everyone a whole offer, so the SDP is cubic in the room's size. With all microphones open, 250 people would also need 3.1 million packets a second.
The aim was linear SDP, joins at a p99 of 1.5 s, a class's restore time, and an unmuted student heard within 200 ms plus the round trip, never under another's name.

## Options

| | A. Fixed slots, mapped by a message | B. Negotiate only what is heard | C. B with spare streams |
| --- | --- | --- | --- |
| From the unmute call to the first packet | 1 RTT | 2 RTT and the offer's processing | 1 RTT and the offer's creation |
| At an RTT of 60; 170 ms, with 70 ms of processing | 130; 240 | 190; 410, over the aim of 370 | 130; 240 |
| A new speaker costs each client | About 100 bytes on each link | An offer on each link, 2 to 20 kB | The same |
| The name of a packet | The message and the packets race, and a browser's jitter buffer still has the previous speaker. It needs a quarantine, or a CSRC that a page can only poll | By its SSRC | By its SSRC |
| Lip sync | Lost, unless audio and video slots are paired: Chromium reads a stream's group once | Kept | Kept, by two rules below |
| The engine, hedged audio and index grants | A downlink changes its source. Both replicas must agree on each slot at each instant, and one sequence number must still mean one packet | Unchanged | Unchanged |
| The SDKs of 0.3.0 | Cannot follow | Work | Work |

A and B were computed, not built. C was built, and B is its slow path. The table's first rows were confirmed: in one run, a repeated unmute that needed no offer took 100 ms at p50 at an RTT of 60 ms, and those with a spare stream 105 to 150.

Sending on a new SSRC before the answer would also save B's round trip. It was rejected without a trial: with one audio section, Chromium demultiplexes an unknown SSRC by its payload type, which would play it as the lecturer.
A spare stream's SSRC is already in the SDP. The protocol already said that a sending section without a name in `offer.tracks` is ignored, so spare streams need no capability.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| One selection for the room, or one for each client? | One order for the room, and a selection for each client | Clients differ in subscriptions, groups and hidden tiles. All hysteresis is in the order, so a standby derives the same selection from it |
| How does the standby learn the order? | In the feed, when it changes and every 2 s (10 kB with identities of 36 bytes) | It hears no browser without `hedgedAudio`. Storing it would stop speech from being followed in a store outage |
| What is announced? | The selected ids | A list of the paused ones has 238 ids for each client at each join, which is cubic again: about 200 MB |
| Does a join count as an unmute? | No | Each join of an unmuted class would change every selection |
| From which size? | 51 | A class of 40 with a late observer must not change its behavior. The first 51 joins cost 18 MB, which is a constant |
| How many? | 12 and 25 | 250 × 12 microphones are 150,000 packets a second, about one core. 25 is a grid of five by five |
| Lip sync on a spare stream | A later camera takes the spare stream's group. A selected camera's muted microphone is negotiated with it | The group of a negotiated SSRC cannot change |
| The recorder | Gets every track | It is one client, so its cost is linear for each join. A recording should not depend on who was loudest |
| The limit on size | 800 tracks, and 256 KiB of roster above 100 participants | 800 is the old maximum, which the SDP parser and the preferences allow. 250 sessions at all their own limits would not fit one store request. The largest snapshot has 1,353 kB with this rule, and 1,373 kB for 100 people |
| The stored format | No new field; above 100 only once finalized | A node of 0.3.0 could load such a room, but would negotiate 2 GB |

## Measurements

One replica and its clients on the virtual clock, with joins 300 ms apart and three open microphones. The second column had `MaxSmallRoomSize` set to 250. Bytes are the node's offers on the owner's links, before compression.

| 250 people | With selections | Without |
| --- | --- | --- |
| Offers; SDP of all joins | 1,524; 18.7 MB | 31,374; 2,057 MB |
| Time of those joins, clients included | 1.4 s | 31 s |
| A new standby: SDP; downlinks | 0.9 MB; 747 | 24.5 MB; 62,250 |
| One first unmute | 249 offers, 1.7 MB, 16 ms | Nothing |

All other messages of those joins have 12.8 MB, which is each participant told once to each other. [The manual](../../docs/performance.md#large-rooms) has the runs with real processes.

### Chromium

The listener joined first, so it had 53 sections. Applying an offer took it about 32 ms, and the SDK attached the receiver only afterward. It now attaches a spare stream when the offer arrives.
From the offer to the first frame, the median of 12 unmutes fell from 53 to 40 ms. That is within the noise of the shared machine, but a slow device no longer adds its time for the SDP.

### Classes of 25 to 40

The same, with `MaxSmallRoomSize` set to 13.

| Class | SDP of all joins | A new standby's SDP | Its time, clients included | Its downlinks |
| --- | --- | --- | --- | --- |
| 25, with 3 open microphones and 2 cameras | 2.5 → 0.6 MB | 275 → 111 kB | 4.7 → 2.4 ms | 648 → 120 |
| 40, with 4 and 3 | 9.9 → 0.7 MB | 690 → 210 kB | 8.4 → 5.6 ms | 1,677 → 273 |
| 40, with 4 and 24 | 16.0 → 4.7 MB | 1,034 → 857 kB | 17 → 12 ms | 2,496 → 1,872 |

Joins get 3 to 14 times cheaper, but a new standby saves only 2 to 5 ms, beside 25 to 40 DTLS handshakes. Classes do not use it, because promises would get weaker: a chorus of more than four waits a round trip,
each first unmute costs 80 offers and cannot be hedged until the standby's has arrived, a muted track has no `mediaStreamTrack`, and a transport that is negotiating cannot move.

### A mass unmute

`lecture-unmute` had a p99 of 0.7 to 1.0 s. The guess was that four spare streams and four offers at once were too few. A build that printed each sample with the time for which its track was not selected ran beside one with
12 spare streams and a burst of 8 offers, twice, on 16 cores each of an otherwise idle machine. Times are in ms.

| | 4 spare streams | 12, and 8 offers |
| --- | --- | --- |
| All samples: p50; p99 | 249; 762 and 379; 941 | 243; 786 and 338; 580 |
| Share that was selected throughout | 26% and 24% | 55% and 94% |
| Those: p50; p99 | 175; 252 and 178; 277 | 213; 318 and 334; 576 |
| The others' time without selection, p99 | 482 and 570 | 417 and 330 |
| The rest of their time: p50; p99 | 265; 443 and 372; 781 | 181; 401 and 543; 707 |
| Memory of the load generator, MiB | 587 and 661 | 646 and 752 |

The larger limits did not reach the aim of 260 ms, and every client would hold eight more receivers, so they were not kept. With them, even the tracks that needed no answer were slower,
which suggests that the node's work for 249 selections and offers per change is the next limit. That was not profiled. The time without selection is by design: 124 microphones share 12 slots.

## Wrong guesses and failures

- **An unmuted microphone was forced into the first 12.** With 12 speakers, the next loudness report displaced it again 100 ms later, before its own speech was detected. That cost two rounds of offers for nothing, so it now ranks behind all who speak.
- **One offer per round trip seemed bound enough.** With 12 open microphones, each mute changes every selection, and one identity may mute 25 times a second. Offers are now paced for each transport. The table still follows a mute at once.
- **An offer alone named a spare stream.** An unmute that followed another within a round trip then waited for its answer, and took 200 to 310 ms instead of 120. `started` now names it at once.
  With one seed on a shared machine, the p99 fell from 275 to 192 ms. It is only a hint, because the next offer repeats it, so it needs no resend, no capability and no state in a snapshot.
- **A moved transport kept its spare streams,** although only the previous node may start a stream on their SSRCs. The first four unmutes would have waited for new ones. The new owner now replaces them.
- **A spare stream first took any idle section.** An offer that names no track at all keeps the previous names, so the new SSRC would have had the old speaker's name. It now takes only a section that was idle before.
- **The Go SDK searched the roster for each of its tracks at each event.** That was 5% of the load generator's CPU time, and is now one pass.
- **The browser SDK listed every hidden video in its preferences,** and sent them again for each new camera: about 400 MB for 250 cameras, by calculation. The most common preference is now the default.
- **The first tests assumed spare CPU time.** On two saturated cores, the first 50 joins with microphones starved the fault test's clients for over a second, and the node shed 4 of the browser's 12 microphones. The fault test now has 18 microphones, and the browser's test accepts shedding.
- **`oversized-room` stopped being oversized.** Its 99 microphones are a large room, so the scenario now gets the same packet rate from 49.
  That alone was not enough: three cores forwarded those 470,000 packets a second without a pause in three runs. Its nodes now have one core.
- **The first measure of an unmute reported 573 ms** for one seed in every run. That student had muted for less than the 500 ms that end a run of packets in the history, so the checker used an upper bound.

## What remains

- A drain waits up to 1 s for links that are negotiating, which in a busy lecture they can be throughout. One move took 1.8 s instead of 0.26, without loss.
- Each commit that changes a track selects again for all clients, which takes 3 to 5 ms at 250, and 6% of a core while 25 join a second. An index of the unmuted tracks would remove most of it.
- The first 51 clients keep about 50 sections, and so get half of the bytes of each round of offers. Rejecting idle sections would shrink those.
- A client with a limited link can still be sent all 12 microphones, and sheds among them as in a class.
