# Clients of the previous release moved a room back and forth

The independent tester of the operator's tools ran the previous SDK against new nodes. Two clients reached only the owner, and a third only the other nodes. The room moved 13 times in 30 s.
Such clients make no second link, and the owner took the absence of a missing link as proof that a move disconnects nobody.

Letting each of them block the move would end the loop. But a student who cannot reach the owner would then have no media even if the whole class reaches another node, which is the likelier case.

The owner now counts those clients as unverified. It risks one move, the next owner may undo it, and any later move must connect more clients than it could disconnect.
The cost, with opposite views, is one interruption of at least 3 s for the clients that had been served.

Test: `TestClientsWithoutLinksCannotMoveARoomBackAndForth`. The tester's case now has two moves.
