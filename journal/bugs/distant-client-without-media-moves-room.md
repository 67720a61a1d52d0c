# A distant client without media kept moving its room

**Found by** the independent tester of the ownership fixes.

**Symptom.** A client had a round trip of 1.5 s, and its media was blocked at every node. Its room moved 4 or 5 times in 145 s with 7 nodes, and 1 to 3 times in 100 s with 4.

**Cause.** Such a client closes its connection every 11 s, and needs 3.5 s to return. Another node could report it as waiting meanwhile, and the room moved 500 ms later.

**Fix.** A client whose packets have not arrived for 4 s must have waited elsewhere for four round trips, which cover a dial. That delay for every client would slow the moves that do help distant ones.

**Cost.** If such a client then loses its signaling too, the room moves after four round trips instead of 500 ms. Nothing changes up to a round trip of 125 ms.

**Test.** `TestRoomDoesNotMoveWhileADistantClientWithoutMediaDialsAgain`. On real processes, none of 5 rooms moved at 1.5 s.
At 800 ms, one of 3 rooms moved once, 5 s after the media was blocked, as often as before the fix. That move did not repeat, and its likely cause was [found later](outdated-link-report-moves-room.md).
