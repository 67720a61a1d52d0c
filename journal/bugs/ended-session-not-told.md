# A client was never told that its session had ended

**Found by** the independent tester of the recorded histories.

**Symptom.** A session expired, and its client came back with routes to every node but the owner. It stayed `reconnecting` for the 58 s observed, so its application never joined again.

**Cause.** Only the owner gave final answers, and a room does not move for an ended session. The node that held the `hello` answered `retry` every 5 s.

**Fix.** An owner that is probed for a session that is not live tells the prober, which sends the final error. Moving the room instead would let a banned user move it.
A stored reason is committed, so it holds even if that owner is stale. A session that is no longer remembered gets `session_not_found` only if the owner's epoch and sequence are at least the client's, because an older state may precede the join.

**Cost.** One more peer call for each such probe, with an optional field in an existing message. A node of the previous release neither sends nor uses it.
A [join that the owner has never seen](waiting-join-not-refused.md) and a [client at a drained node](ended-session-at-drained-node.md) needed fixes of their own.

**Test.** `TestHeldHelloOfAnEndedSessionGetsItsFinalError`. The tester's case now ends with `session_expired` (2 of 2).
