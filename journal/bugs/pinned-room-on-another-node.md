# A pinned room started on another node

**Found by** one failure of `TestOwnerThatIsCutOffRelaysNoLossyMessageAfterAConfirmedBan` in CI, after 60 s. Its token pins the room to node 0, and it blocks two clients from every other node.
The log showed the room on node 2 at epoch 15, a tunneled client, and a move to node 0 after 14 s.

**Wrong guesses.** We first read epoch 15 as 15 moves. An epoch is a revision of the store, and 15 is that of a room's creation about 100 ms after the nodes' start. The later move was the ordinary one of a mostly relayed room.
A saturated node 0 that passed the join on, and a client that suspected it, did not fit that revision either.

**Cause.** A node is ready once its own watch has delivered its record. The other nodes' watches deliver it a moment later. A join that reached one of them in that moment named a node that it did not know, so it placed the room as if the token named none.
The test's one lossy message then went to a node that its sender could not reach.

We started a cluster and joined at once, 1179 times, six at a time on four cores. In 1 of them the room started on node 2, which knew two nodes. In the others the last record had arrived as little as 1.4 ms before the join.
A backend that pins rooms to a node that it has just started, or whose drain it has just ended, has the same race.

**Fix.** If the node that a token names is unknown or takes no rooms, the first node that the client reaches holds the join until that changes, or until its watch has passed a renewal that it requested after the client connected. That needs no further request to the store.

**Cost.** A room's first join whose token names an absent or draining node waits for one renewal and one progress report of the watch, and at most 600 ms.

**Tests.** `TestPlacementWaitsForTheRecordOfANodeThatHasJustRegistered` fails without the fix, and `TestPlacementIgnoresAnUnknownNodeInTheToken` bounds the wait.
The test that failed now repeats its first lossy message until one arrives, because any resume may drop one.
