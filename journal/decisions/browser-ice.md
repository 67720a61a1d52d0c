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
| Chromium becomes controlling when it offers an ICE restart, and then selects the standby for its priority | A passive standby relays to the active replica, and every check of a node has the highest tie-breaker |
| Firefox checks only its selected pair | The standby sends a check every second, which also keeps a NAT's mapping open |

The final layout's three advance packets, and the six of a reclaim, were sent once each at 80 ms RTT, also from index 40,000 with a checkpoint that was 4,000 packets old. All 6 takeovers in Chromium and all 8 in Firefox
played on without a keyframe or lost audio, after a frame gap of 134 to 167 ms. Six earlier trials in Firefox showed keyframe requests. The test page had changed an encoder's parameters during them, which makes Firefox recreate its streams.

## Who lists the standby
| Option | Cost |
| --- | --- |
| The owner offers an ICE restart with both nodes' candidates | An offer and an answer for every client and standby: 24 MB each way for 750 clients in classes of 40, so it needs its own pacing. The negotiator needs the standby's addresses and a restart of its own |
| **The SDK writes the candidates itself** | The standby's heartbeat has its addresses anyway, for the Go SDK. Chromium mostly needs no SDP at all. The restarts that remain follow the naming of the standby, which is paced |

## Which pair a node nominates
| Option | Verdict |
| --- | --- |
| One pair, and another with a higher counter when that fails | The node must notice the failure, and cannot tell a pair that Chromium has given up from a usable one, because both answer |
| By the checks' `PRIORITY` | Chromium gives a TURN candidate's checks the same type preference as a host candidate's |
| **All pairs, with a value from the move count, the ICE generation, the route and the network's cost** | The browser picks the best one that works, and returns to Wi-Fi by itself |

We also considered a node that stays ICE-lite, and a standby that withholds its responses until the takeover. By libwebrtc's source, Chromium gives up such a pair after 15 s, so it was not built.
