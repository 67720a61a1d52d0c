# An independent check of the relay, hidden participants and attributes

A model that had written none of this code listed what the documents promise, and checked real processes against that. All runs shared 3 cores of a busy machine.

## Promises and results

| Promise | Method | Result |
| --- | --- | --- |
| A relayed client gets each event once and in order, and its acknowledged changes survive, when the relay or the owner crashes, pauses, restarts or is partitioned | `tests/promises -relays -recorders`, seeds 72 to 77, 150 to 200 s each, on 4 to 6 nodes: 49 faults of a relay or its owner, in four of the runs beside other faults. Seed 71 ran without `-relays` | No violation of any check |
| No media from after a confirmed mute, ban or removal passes a relay | The same runs | Held |
| A paused node discards what queued meanwhile | A client that reaches only its relay, a pause of that relay, and a mute or ban | **Failed**, and is fixed |
| A session does not expire while its client reaches a node with a path | One reachable node for 40 s or more: drained, without the store, without its peers, or of 22e1635. On 3 and 7 nodes, also while the owner and the standby fail or the room moves | Held |
| A node without the store relays too | The same, and joins | Held, unless the owner has started since: O36 |
| The SDK of 22e1635 is relayed | Its Go SDK and the current one, cut off in a call: signaling and media, media alone, a drained relay, a store outage, and faults of the relay and the owner | Media returned within 1 to 5 s, and nobody saw `left` |
| A mixed cluster | Both SDKs, with a released owner or a released relay | A released owner's room moved to the new node in about 2 s. Only released nodes beside a new owner give no media, which is O35 |
| The relay is not an open forwarder | Checks over UDP and TCP whose ufrag is unsigned, has another key, or names an unregistered node or the relay itself. Then a valid ufrag with a wrong password | The first four opened no stream. The last opened one for 5 s, passed no RTP and got no reply |
| Its bytes are capped | The limits on the virtual clock | The 32 addresses of one transport could use up the total, without any answer. The limit now applies to the transport |
| A page is relayed | Chromium, with a pause, a crash and a restart of its relay | Gaps of 0.8 to 1 s in video, and 0.4 to 0.7 s in audio |
| A recorder is hidden and its recording is not; private messages and muted media do not reach it | Every message of five clients, with the recorder and a student relayed, a note-taker that sends and is moderated, and a crash of the owner. Checks 24 and 26 in the runs above | Held |
| A role cannot be forged | Setting and deleting an own key and another's without the grant; publishing as a hidden participant after a change of grants. Check 25 | All refused |
| Shed audio is announced | `rsfu load run` with 40 open microphones, a fifth of the clients relayed, and a full link at the owner | No violation |
| A relayed client on a lossy link | 150 ms, 5% loss, and a restart of the owner | No violation |
| Joins at an overloaded owner are not half-applied | 60 joins in 8 s at a node with 0.08 cores, of whose clients a fifth are then cut off | All were served, the slowest in 9.8 s. Those cut off waited up to 8.6 s for media, because an overloaded owner delays a tunnel by 6 s. That fails check 3, and no other |

## What was wrong

| Find | Evidence | Fix |
| --- | --- | --- |
| A woken relay delivered the owner's backlog | 121 audio packets of a muted participant arrived after the confirmation, and 46 reached a banned client. They held only earlier media, so the checker, which compares send times, accepted them | A flow ends after a pause of over 2 s. No packet arrives then, and media returns as fast as before, with both Go SDKs |
| A relay that restarted at another media port left its clients without media for 4 s | `block_node` with `restart_node`. The owner kept the transport, because the relay's URL was the same | It compares the addresses too |

The relay's stream has no timestamps, so it cannot tell a datagram's age, and a gap between datagrams can be an idle flow. Each flow therefore has a timer that notices a pause of the process.
A stall of the network between the two nodes still delivers earlier media late, as any network does.

## Not covered

- The checker does not take a relay's fault for the cause of an outage. A scenario with `block_node` and a fault of another node therefore fails check 8 for the second without media. `-relays` records the whole cut as an outage, so it checks safety, and not how soon media returns.
- No join got `no_capacity` in these runs. By the code, a join whose reply was lost is paced like a new one.
- Firefox, the browser SDK of 22e1635, TLS between the nodes, and the files of a recorder that is relayed or shed.
