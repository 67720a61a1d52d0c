# A relay instead of relocation

## Problem

A room moved to serve a client that did not reach its owner. The owner fed one candidate node at a time, asked the clients to link there, and handed over if the move served more clients.
That took about 840 lines and 16 timers, and had nine known issues: minutes without media in a large cluster, rooms that kept moving, and no service through a drained node.
It also could not tell a broken path from a client without CPU time. In `starved-clients`, all 12 moves were such relocations.

## Design

[The manual](../../docs/relay.md) has the rules. These are the choices behind them.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who decides that a client needs a relay? | The client; the node at which it waits; the owner | The owner, in its reply to the probe. A starved client reports silence just as a cut-off one does, but its pings still reach the owner. The reply needs no call by the owner, so it also works if the owner cannot dial |
| Where is that decided? | In the replica; in the agent; beside the sockets | In a small record beside the sockets. A reply that waited for the agent would make a busy owner look unreachable |
| How does a client learn of a relay? | A new message; relay candidates in every transport; in those that need them | Only in those that need them, by replacing the transport. Every SDK already handles that. In every transport, a browser could select a relay by chance, and a paused owner would scatter its Go clients over other nodes |
| How does a relay know where to send a datagram? | The owner registers each ufrag; the ufrag names the owner | A signed ufrag. It needs no message and no state before the first check, so offering eight relays costs nothing |
| What carries media between the nodes? | UDP between the media ports; UDP at the heartbeats' port; a stream at the peer port | A stream for each client address, which the owner serves as ICE-TCP. It has authentication, priority queues and the permit's check already, needs no firewall rule, and adds no header to a datagram of full size. It costs more CPU time for each packet |
| One connection for each client, or HTTP/2? | | HTTP/2. Otherwise an owner that is late with its clients' TLS handshakes would get a second handshake for each |
| Raw frames or parsed messages in the tunnel? | | Parsed. The relay then sees the `welcome`, which ends its limits for unauthenticated clients. The cost: it drops fields that a later release adds |
| A client that waits on its standby link | The SDKs send a `hello` beside the link; the standby closes the connection | The standby closes it, once the owner has named the session. That needs no change of an SDK, and a client that the owner still hears keeps its link |

The standby's takeover from an owner that no client reaches had three guesses about the cause: a quarter of the rooms, the owner's overload, and a delay. The owner's own silence replaces the first two.

The tunnel also replaces the reports of ended sessions and refused joins, because the owner now gives its final answer itself.

The relay has 13 timers: seven in the owner's record, one for the planned move, two for the return in each SDK, and three for its streams. The early takeover from a cut-off owner adds three.

## Measurements

All but the first are from a shared machine, with `rsfu load run` or `overloadsim`.

| Case | Result |
| --- | --- |
| `field-unreachable` on 32 cores, three alternating runs | p50 609–686 ms and p99 913–1,216 ms from the clients' reports alone, which is slower than the 852–891 before the relay. With the early takeover, 365–381 and 578–595 |
| `starved-clients` | 12 moves before, and none after |
| `relayed-clients`, 60 ms RTT | No move. Audio returns after 570 ms (p50), because the standby hedges it, and all media after 1.4 s. About 700 ms of that is the owner's decision, and the rest is round trips: a new WebSocket, and a new transport |
| Chromium on loopback | A gap of 0.9 s in its video. 4 s if only its media is blocked |
| The model's `relayed-clients`: 30 nodes, 1,290 clients relayed at once | No move, and 1.1 s without media for each. About 9 cores in all, at an assumed 15 µs for each packet at each end. |
| 18 of 60 clients relayed for 20 s, two runs each way | The nodes' CPU time rose from 7.8 to 16 s: about 45 µs more for each relayed packet at both ends together, beyond the 14 of a direct one. The model's figure should thus be 14 cores |
| The model's `relayed-zone` | 100 planned moves |

## What was wrong at first

- With a delay of 1 s for a client that may still be dialing, and a move after 3 s, a mass return moved 210 rooms in the model: clients reached other nodes first, and stayed relayed. The SDKs now return to the owner, and the delays are 2 s and 10 s.
- An owner without CPU time still hears its clients, so its rooms stayed, at 235 client-seconds without media in the model. A late reply to the probe now counts too, which leaves 37.
- The early takeover first waited for a ping on a standby link. Those are 2 s apart, and it gained nothing with 27 clients on each standby. Their packets now count too.
- A starved client alternates between a tunnel and the owner, and each change replaced its transport. It now keeps one whose packets reach the owner.
- In a zone loss with 45,000 people on 60 machines, three owners with full links sent about 570 clients to relays in 45 s, over those same links. An overloaded owner now waits for 6 s.

## Relays on full links

In the [third run of the peak](peak-runs.md), links were 80% full before any fault. After a zone's loss, owners tunneled 365 clients a second, discarded 8,339 transports and relayed 200,000 packets a second over those links.
The wait of 6 s did not prevent it. It ended 3 s after an overload, did not cover transports, and bounded no rate. An owner that sheds media alternates between both states, so most events fell between two overloads:

| Time since the owner last shed media | 0 s | Up to 3 s | Up to 10 s | Up to 30 s | Count |
| --- | --- | --- | --- | --- | --- |
| Transports discarded, while the generators ran | 32% | 46% | 70% | 92% | 6,389 |
| Tunnels, in the 35 s from the zone's loss | 42% | 66% | 95% | 98% | 8,482 |
| `unreachable` moves, without those in the 5 s after the zone's loss and most of those of two paused nodes | 29% | 53% | 76% | 96% | 3,286 |

**The moves.** The log has one reason for all of their triggers. Of the 1,196 just after the zone's loss, nearly all previous owners learned of the move 14 s later, so they were the paused ones.
Later, the previous owner learned of it within 42 ms (p90), so it ran and had the store, and 98% of the targets were not overloaded. That leaves the triggers that check their target: a probe that takes 500 ms,
probes that fail for 1.5 s, and the move of a mostly relayed room. Each is a result of packet loss, and the data does not tell them apart. Overload excused an owner only for a large or unmeasured room.

| Option | Decision |
| --- | --- |
| One budget whatever the cause | Rejected. The storm was 6 tunnels a second per node, so a useful rate is below 1. A school with 250 blocked clients would then wait for minutes at a healthy node |
| No relay during an overload | Rejected. A client that is really cut off would have no media for as long as it lasts |
| No move for late probes from any recently overloaded owner | Rejected. In the model's `starved-node`, 314 client-seconds lacked media, against 59. With an exception for a lease that is 400 ms late, 130 to 167 did, in four seeds |
| Until 30 s after an overload: a budget, no planned move, and no move for late probes if many nodes share the overload | Chosen. 60 overloaded nodes grant 20 relays a second, against about 500 |

Only unit tests drive these rules. The model's full links lose no client's packets, and no peak has run with them.

The move budget allows about 25 moves a second at that size, and there were 50 to 70. A likely cause: it forgives debt, and every node may spend the same token until the first claim commits.

## Left to do

- 80 clients with a third of the CPU time that they need do not recover from a network switch until that ends. That was so before, with 19 moves, but more of their media continued: now their silent transports are replaced. Whether a client's packets reach its standby would tell it from a blocked path.
- The return to the owner replaces the transport, which costs a gap. ICE could select the direct candidate on the same transport, but the Go SDK never leaves a working address.
- A tunnel on the standby link itself would save two round trips.
- The overload model's heartbeats never tell of a silent media port, so only the simulator drives the early takeover.
- 3,492 more transports were discarded in that run because an offer had no answer within 3 s. The budget does not cover those.
- A signed ufrag stays valid while its owner runs, so a participant who collects 128 of them, and has 4,096 source addresses, can occupy all flows of a relay. It should expire.
