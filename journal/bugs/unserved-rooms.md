# A room stayed on a node that could not serve it

## How it showed
The independent testers of the core, the operator's tools, field conditions and recorded histories found these on real processes.

| Trigger | Cause |
| --- | --- |
| Nobody reaches the owner's media port | A client that answered on signaling counted as served |
| A drain's target has such a port | The drain handed over after its timeout, whoever had linked |
| Only a joining client cannot reach the owner | The owner ignored a reported secret without a session |
| The owner's store replies time out, or the store stalls for 350 ms every 2 s | Its lease never counted as lapsed, and a degraded owner requested no handover |
| The first reporting node lacks the store, or a classmate cannot reach it | That node stayed the only target |
| The owner cannot call the node at which a client waits | The request to claim had no other path. It is now also in the owner's node record |
| The owner is stopped for 350 ms of every 400 ms | No timeout is reached |

## Options
- **Let the reporting node claim.** It knows neither the other clients nor the bans, so it would disconnect a class for one student.
- **Let clients report a dead media path.** That changes both SDKs. The owner already learns of every authenticated packet.
- **Let the owner try each candidate as its standby.** Chosen: a ready link proves signaling and media at once, and the move loses no packet.

## Fix
`replica/reachability.go` finds the unserved clients, and `replica/relocation.go` tries the candidates (until the [relay](../decisions/relay.md) replaced relocation). A probe carries the claims of held joins, and tells that its sender
lacks the store. A drain tries up to three targets. Heartbeats had already fixed the stalling node in clusters of three. A node now also hands over by itself, for clusters of two or without UDP.

Reading found two twins. A node that is not the standby claimed nothing, even after a crash, while the store stalled every second. A degraded owner kept a room for which no client waits, so its bans failed.
A path that drops only the node's replies still delivers connectivity checks, so a packet now counts only after the handshake (`TestTransportWhoseRepliesAreDroppedReportsNoActivity`).

The new simulator run found a third in 6 of its first 100 seeds. A node whose store replies time out took rooms, by rebalancing or as a standby, and then claimed them forever without receiving their logs.
A node with no confirmed renewal for 2 s now claims nothing, and offers such rooms to its peers.

The first version had gaps, which the independent tester of these fixes pointed to. It moved a room away from a blocked page. And one client's lasting fault raised the backoff that a later fault then waited for.
It also took a report for proof of a media path, and a silent standby connection for a ready one. A standby without that path now defers, and both SDKs require a recent message.

## Cost
A client whose media reaches no node makes its class try two other standbys, at intervals that grow to a minute. A room has no negotiated standby at the start of each attempt. [A later fix](relocation-releases-standby.md) removes both costs.
A drain takes up to 9.6 s longer for a room with a client that links to no target.

## Tests
`TestRoomsAreServedWhileFaultsLast` in the simulator, `replica/relocation_test.go`, `cluster/service_test.go` and `cluster/drainreject_test.go`. The testers' cases, one run each:

| Case | Before | After |
| --- | --- | --- |
| Owner's media port blocked | No media in 40 s | 5.0 s |
| Restart, with the standby's media port blocked | No media in 45 s | 76 ms |
| Reload without a route to the owner | No join in 40 s | Media 4.1 s after the fault |
| Store replies time out | No mute or join in 40 s, and 503 for a ban | All succeed |
| Stalling store, owner cut off from it | No mute in 20 s | 2.8 s |

This fix made the replica tests' fixture add a packet to every ping. Packets alone keep a session present, so that weakened the tests of expiry. Only the tests that need media now enable it.
