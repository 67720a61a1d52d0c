# A distant client's join moved the room without a fault

**Found by** the independent tester of the recorded histories.

**Symptom.** A join at a round trip of 2 s moved the room three times, and had media after 44 s (3 of 7 runs).

**Cause.** The first guess was a handshake that outlasts the 4 s for a sender's packets. The logs showed each move 2.5 s after a `welcome` instead.
A client pings, and withdraws its other `hello`s, only once its `welcome` has arrived. The owner took it for unresponsive after 1 s, while another node still reported it as waiting.

**Fix.** The owner ignores such reports for one [measured round trip](distant-client-blocks-relocation.md) plus 1 s after its `welcome`.

**Cost.** If a client loses the owner just after a `welcome`, the room moves up to one round trip later.

**Test.** `TestRoomDoesNotMoveBeforeADistantClientCanAnswerItsWelcome`. At 1.6 and 2 s, 3 of 10 joins on real processes moved the room without the fix, and none of 10 with it. The slowest had media after 20 s.
