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
[Performance](../../docs/performance.md#a-fault-in-a-lesson) has the ordinary faults. These are from `npm run benchmark:hard-cases`: a pair with small cameras, and one run each on one to three cores of a busy machine, so differences below about 300 ms are noise.
A cell has the longest gap of the video and of the audio, in ms. The student is at 80 ms RTT, except on TCP and TURN. While its page is blocked, only the tutor measures.

| Case | Chromium, two links | Moving | Firefox, two links | Moving |
| --- | --- | --- | --- | --- |
| A resume after a silent change of address | 990; 641 | 974; 429 | 1,057; 418 | 853; 315 |
| The same during a crash | 1,257; 1,128 | 1,487; 1,116 | 1,508; 1,399 | 1,593; 1,062 |
| A crash on TCP | 152; 190 | 112; 536 | 204; 195 | 80; 337 |
| A crash on TURN | 159; 209 | 124; 123 | 211; 482 | 99; 271 |
| A crash while the page is blocked for 8 s | 7,385; 7,306 | 161; 130 | Not measured | 118; 145 |
| A dead standby, likewise | 63; 176 | 80; 158 | 55; 62 | 47; 68 |
| Two crashes 3 s apart | 390; 247 | 236; 179 | 138; 215 | 140; 214 |
| Both nodes crash | 709; 703 | 579; 511 | 638; 380 | 656; 478 |
| The owner's media port is unreachable for one client | 4,365; 3,893 | 3,699; 3,229 | 4,145; 3,627 | 4,452; 4,460 |

On six cores, three more crashes on TCP gave Chromium 51 to 82 ms of video and 65 ms of audio, against 57 to 107 and 110 on two links, so the longer audio gaps in that row did not repeat.
A crash in a class of 40 with simulcast, on six cores of a saturated machine, froze the tutor for 450 ms with 2 keyframes, against 1,033 ms with 40, in one run.
In Firefox, one run of the 720p pair on that machine had gaps of 65, 177 and 133 ms, against 141, 283 and 124, at 360p for part of the time. Firefox reports no count of keyframes.
An audit of the uplink's nonces across a pause and a crash found 26 and 28 repeated packets in the two browsers, all identical to their originals.

**The option stays off in both browsers.** These stand in the way:

- A lost zone is worse with [the moving transport](moving-transport.md) for Go clients, and was not run with browsers.
- A switch during a takeover needs one more round trip, because the node's ICE restart waits for `moved`.
- Under loss, the frame gap can exceed 200 ms and reached 933 once. A subscriber that has lost a packet just before the fault needs a keyframe, because a browser cannot resend it.
- The next standby can continue the transports only 3 to 4 s after a move. It needs a receiver report for each stream, and Chromium sends one for audio about every 5 s.

## Why a class froze for seconds on two links
An earlier trial saw a class of 25 freeze for 3 to 8 s after a crash. On an idle machine the same class has a gap of 233 to 267 ms. With all 25 browsers and the nodes on two cores of a busy machine, a crash froze the tutor for 2.6 s and a classmate for 3.5 s,
and there were gaps of 1.0 to 1.4 s without any fault. The cause is the lack of CPU time, to which a move adds 25 keyframes and new encoders and decoders. With the moving transport the same crash froze them for 2.2 and 1.4 s, in one run.

## Not tested
Safari, phones, a real change between Wi-Fi and a cellular network, and a client whose UDP reaches only the owner. Chromium should give up the standby's TCP pair in that case, although it still answers on it, so the standby would take the room for movable.
The standby's relay has a test in `internal/forward` and the case `owner-port-unreachable`, but no browser test, because the owner replaces a silent transport at about the time at which Chromium selects the standby.
