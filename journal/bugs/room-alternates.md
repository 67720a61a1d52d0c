# A room alternated between two nodes that could not serve it

**Found by** the independent tester of the recorded histories, with a random matrix of blocked routes.

**Symptom.** Two clients had opposite faults at the owner and the standby, and fully reached two other nodes. The room moved between the first two for the 100 s observed, and nobody had media.

**Cause.** A waiting client shows only that its signaling reaches a node. Among such nodes the standby came first, and after a move that is the previous owner. No owner knew that the room had just left it.

**Fix.** Every node already counts a room's relocations from the watch. It now also lists the owners that they replaced. Among nodes with equally many waiting clients, those come last, in the order in which the room left them.
Verifying a waiting client's media first would need a link while it has no owner, in both SDKs. A move for media alone is verified, so its order is unchanged.

**Cost.** After a short fault, a room may go to a third node where its previous owner would have needed no handshake. A room can still visit each unusable node once.

**Tests.** `TestRoomReturnsLastToANodeThatItHasLeft` and `TestNewOwnerKnowsTheNodesThatTheRoomHasLeft`.
The tester's five cases had no media for 25 s to the whole 100 s, except in one run. They now take 4 to 12 s (10 runs).
