# Standbys in a store outage

The independent tester of the core paused two of three store members, and found three ways to lose media although a replica could serve the room.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A client switches networks, and later the owner fails | A degraded owner keeps the client's search running. The standby held that search's `hello` and made no link | Both SDKs replace the held `hello` by a passive one |
| After a wrong activation, one client loses its route to the standby | That client returned to the owner and the others did not. Only a new epoch reversed an activation | An owner that all clients reach stops the standby by its feed |
| After a wrong activation, the standby is cut off and loses its permit | It kept sending heartbeats, so its clients stayed | It stops if none of them reports the owner as silent |

A higher activation number for the owner would have changed the protocol. Stopping a replica needs no new rule in the clients, and cannot bypass a moderation.
A standby without a permit does not stop unconditionally: if the owner is dead, its links restore the media as soon as its permit returns. A stop costs every client a new handshake with the standby.

Tests: `TestClientLinksToItsStandbyWhileTheOwnerIsDegraded` and its counterpart in `web/test/unit/links.test.js`, `TestDegradedOwnerReversesAnActivationThatSplitsClientsWhoAllReachIt`, and `cluster/reversal_test.go`.
The three cases had no media for their 20 s. One rerun each had gaps of 0.55, 3.98 and 1.56 s.

Two limits remain. An activated standby names no successor, because the owner would not know of that replica, and could confirm a moderation that it bypasses.
A node that is drained or lacks the store cannot serve a client by itself, because publishers send to one replica and nodes relay no media.
