# Moving a browser's transport

## Problem
The Go SDK chooses its own path, so it follows a standby at that node's first authentic packet. A page cannot: the browser's ICE agent chooses, and a hidden or blocked page runs no script in time.
The standby must therefore move the browser from outside, with STUN alone.

## What the browsers do
None of this is specified. It comes from libwebrtc's `BasicIceController`, and from trials with Chromium 156 and Firefox 153.

| Rule | Consequence |
| --- | --- |
| A controlled Chromium compares pairs by state, then by `NOMINATION`, then by the last data received, then by priority. It reads `NOMINATION` without any negotiation | The node controls ICE. A standby's value exceeds every value of the previous node, so a woken owner cannot take the browser back |
| A controlled Firefox selects the nominated pair with the highest priority | The standby's candidate needs a higher priority than the active node's |
| Chromium stops checking a pair whose priority is not above the selected one's, and does not select it again | Priorities rise with every node that a transport meets, also across ICE restarts. A move cannot be reversed |
| Chromium takes a candidate at any time, but keeps the old pair if the address has one. Firefox ignores a late candidate | Chromium needs an ICE restart only for a standby at a previous node's address. Firefox needs one for every standby |
| Once Chromium has made the first offer or offered an ICE restart, it is controlling again after every description, and then selects the standby for its priority. A resolved role conflict lasts only until then | The node makes both kinds of offer |
| Chromium selects the standby when the active node has been silent for about 3 s | A passive standby relays to the active replica |
| Firefox checks the candidates in the order of their lines, and starts no check after a nomination | The standby's lines come first |
| Firefox closes its previous socket when a restart's nomination arrives | The node's media changes its address together with the nomination |
| Both echo a receiver reference time without any negotiation, unless their SRTCP replay window rejects it | That is [their vote](two-winners.md#a-browsers-vote) |
| Firefox checks only its selected pair | The standby sends a check every second, which also keeps a NAT's mapping open |

The final layout's three advance packets, and the six of a reclaim, were sent once each at 80 ms RTT, also from index 40,000 with a checkpoint that was 4,000 packets old. All 6 takeovers in Chromium and all 8 in Firefox
played on without a keyframe or lost audio, after a frame gap of 134 to 167 ms. Six earlier trials in Firefox showed keyframe requests. The test page had changed an encoder's parameters during them, which makes Firefox recreate its streams.

## Who lists the standby
| Option | Cost |
| --- | --- |
| The owner offers an ICE restart with both nodes' candidates | An offer and an answer for every client and standby: 24 MB each way for 750 clients in classes of 40, so it needs its own pacing. The negotiator needs the standby's addresses |
| **The SDK writes the candidates itself** | The standby's heartbeat has its addresses anyway, for the Go SDK. Chromium mostly needs no SDP at all. The restarts that remain follow the naming of the standby, which is paced |

## Which pair a node nominates
| Option | Verdict |
| --- | --- |
| One pair, and another with a higher counter when that fails | The node must notice the failure, and cannot tell a pair that Chromium has given up from a usable one, because both answer |
| By the checks' `PRIORITY` | Chromium gives a TURN candidate's checks the same type preference as a host candidate's |
| **All pairs, with a value from the move count, the ICE generation, the route and the network's cost** | The browser picks the best one that works, and returns to Wi-Fi by itself |

We also considered a node that stays ICE-lite, and a standby that withholds its responses until the takeover. By libwebrtc's source, Chromium gives up such a pair after 15 s, so it was not built.

## What real browsers showed
| Observation | Cause | Change |
| --- | --- | --- |
| A tutor's media went through the standby's relay in 2 of 3 joins | The tutor had offered first. We had expected the node's highest tie-breaker to settle the role for good | The node offers first, with an idle section if it has no track. That also saves the collision of the first two offers |
| The same after each later offer, once the page had resumed | The page had offered that ICE restart | The node offers a restart after each resume, and on request. An empty dummy offer, with which the page would have become the answerer, is refused under `max-bundle` |
| Each offer of a Chromium page cost a keyframe, also on two links | The offer has `extmap-allow-mixed` and the answer has not. Chromium recreates its encoders for each change of that | The SDK removes the attribute |
| Each ICE restart cost Firefox 4 audio packets at 80 ms RTT | The node changed the address only at the nomination's response | It changes it with the nomination. None is lost |
| Firefox next to the nodes never got a standby | The owner's nomination arrived before Firefox had started the standby's check | The order of the lines |
| 3 of 4 takeovers requested a keyframe, without any loss | The publisher had deleted what the owner had acknowledged after its last checkpoint, so the standby gave those packets up | The subscribers have them, so they need a keyframe only if one requests them. Then none of 4 did |
| One test run in 20 resumed with a new transport | The SDK closed the crashed owner's link between the welcome of a resume and the `move` | It keeps that link for 3 s |

## The gate
[Performance](../../docs/performance.md#a-fault-in-a-lesson) has the ordinary faults. These are from `npm run benchmark:hard-cases`: a pair with small cameras, and two runs of each case, four at a time on five cores of a busy machine.
Differences below about 200 ms are noise. A cell has the longest gap of the video and of the audio, in ms. The student is at 80 ms RTT, except on TCP and TURN. While its page is blocked, only the tutor measures.

| Case | Chromium, two links | Moving | Firefox, two links | Moving |
| --- | --- | --- | --- | --- |
| A resume after a silent change of address | 1,060–1,134; 580–698 | 898–969; 372–717 | 1,096–1,173; 514–613 | 695–832; 616–819 |
| The same during a crash | 1,378; 1,221–1,279 | 1,423–1,498; 793–952 | 1,472–1,636; 1,302–1,461 | 1,240–1,295; 991–1,187 |
| A crash on TCP | 118–148; 152–246 | 57–82; 103–141 | 110–153; 147–182 | 87; 123, in one run |
| A crash on TURN | 122–170; 179–206 | 63; 126, in one run | 139–146; 234–273 | 60–125; 97–134 |
| A crash while the page is blocked for 8 s | 7,638–7,667; 7,700–7,726 | 111–202; 155–201 | 7,425–7,486; 7,397–7,411 | 96–186; 106–260 |
| A dead standby, likewise | 62–63; 82–130 | 62–64; 91–116 | 56–80; 179–183 | 63–65; 91–92 |
| Two crashes 3 s apart | 357–364; 293–335 | 194–224; 171–178 | 213–251; 240–245 | 175–210; 211–257 |
| Both nodes crash | 714–780; 501–601 | 816–955; 577–735 | 826–845; 546–557 | 785–1,044; 507–567 |
| The owner's media port is unreachable for one client | 4,239–4,654; 3,715–4,138 | 3,999–4,401; 3,433–3,902 | 4,289–4,496; 4,312–4,384 | 4,277–4,355; 3,726–4,126 |

Two trials never reached their fault, so we repeated their setup:

- **Firefox on TCP** had no pair to the standby after 30 s in 3 of 6 further trials. The owner's nomination arrives while the standby's check is still in progress, and Firefox then never finishes that check. Each ICE restart repeats the race, and the room uses its second links meanwhile. Delaying the nomination should end that, but would also delay every resume on TCP.
- **Chromium on TURN** had no standby link, for a reason that we did not record. Of 18 further trials, one gathered no candidate at all, in either page. The tests' coturn had a port that was checked only for TCP, which is the likely cause. In another, the standby was ready but the wait for that expired.

The class of 40 with simulcast ran on an idle machine with 32 cores, at 80 ms RTT and commit 0b60065, three times in turn on each design. A cell has the tutor's longest frame gap after a crash, a pause and a planned restart, in ms.

| | Two links | Moving |
| --- | --- | --- |
| Chromium, class of 40 | 300; 483–533; 233–333, with 40 keyframes each | 167–200; 133–200; 33–100, with none |
| The same, the slowest of 38 classmates at 15 frames/s | 267; 400–417; 134–200 | 200; 267–333; 133–200 |
| Firefox, class of 40 | 250–283; 465–524; 167–233 | 67–150; 174–249; 51–67 |
| The same, the slowest classmate | 134–167; 298–359; 178–183 | 150–167; 184–217; 133–150 |
| Firefox, pair | 152–164; 363–382; 125–143 | 122–143; 207–248; 40–47 |

All 27 faults of the second column moved the transports, and kept 720p. On two links Firefox fell to 360p in 8 of 18. Firefox reports no count of keyframes, and got no request for one.
An audit of the uplink's nonces across a pause and a crash found 26 and 28 repeated packets in the two browsers, all identical to their originals.

The whole browser suite ran three times with the flag on every node. Six tests of `links`, and one each of `collisions`, `lifecycle`, `relay` and `sync`, assert what only second links do, and now opt out. One helper read Firefox's selected pair during an ICE restart. The third run had no failure.
The test of `sync` showed a real cost. With audio that is 400 ms late, a crash left it 350 ms behind the video for a second, because the browser plays the outage's audio instead of skipping it.

**Both browsers pass their own cases, so the SDK's option is on by default. The nodes' flag stays off, so by default no transport moves.** [A lost zone](moving-transport.md#the-gate) is worse with it, because of work on the nodes that a browser causes too. That was measured only with Go clients.

These remain with the flag on:

| What | Cause |
| --- | --- |
| The frame gap after a pause can exceed 200 ms | 120 ms of detection, a round trip and up to a frame interval are 233 ms at 80 ms RTT, less what the jitter buffer holds. A busy host delays heartbeats by over 100 ms, and a move cannot be reversed, so the detection was not shortened |
| Under loss, some cameras need a keyframe | A subscriber has lost a packet just before the fault, and a browser cannot resend what the owner has acknowledged. Only [a copy of the uplink](uplink-copies.md) prevents that, for 12% more of the nodes' CPU time, and their load is what keeps the flag off |
| The outage's audio is sometimes not played: in 10 of 36 moves of a pair on a busy machine, and in none of 9 in the class of 40 on an idle one | In 2 of 20 further moves, no packet was missing, but Chromium discarded 10 and 11 more than the duplicates. Probably a current packet overtook the resent ones and was played. The standby could hold a stream's current audio until its outage has arrived, which was not tried |
| The next standby can continue the transports only some seconds after a move | It needs [the vote](two-winners.md#a-browsers-vote) and a receiver report for each stream, and Chromium sends one for audio about every 5 s |

## Why a class froze for seconds on two links
An earlier trial saw a class of 25 freeze for 3 to 8 s after a crash. On an idle machine the same class has a gap of 233 to 267 ms. With all 25 browsers and the nodes on two cores of a busy machine, a crash froze the tutor for 2.6 s and a classmate for 3.5 s,
and there were gaps of 1.0 to 1.4 s without any fault. The cause is the lack of CPU time, to which a move adds 25 keyframes and new encoders and decoders. With the moving transport the same crash froze them for 2.2 and 1.4 s, in one run.
[Three later runs](../../docs/performance.md#a-fault-in-a-lesson) with only the browser on two cores gave the same picture, also for a planned restart. Our attempt to pool 12 faults per case on the idle machine ran eight lessons at once, and so starved those browsers too.

## Not tested
Safari, phones, a real change between Wi-Fi and a cellular network, and a client whose UDP reaches only the owner. Chromium should give up the standby's TCP pair in that case, although it still answers on it, so the standby would take the room for movable.
