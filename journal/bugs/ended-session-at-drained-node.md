# A drained node never told a client that its session had ended

**Found by** an independent tester, as a lead beside the [ended session](ended-session-not-told.md), and then reproduced on real processes.

**Symptom.** A banned client that reached only a drained node stayed `reconnecting` for the 20 s observed.

**Cause.** A drained node reports a `hello` to the owner, and refuses it at once with `retry`. The owner's answer found no held `hello`, and was dropped.

**Fix.** The node keeps such answers for 15 s, and gives the final error to the client's next `hello`. An answer cannot become wrong, because an ended session never returns.
Holding the `hello` until the answer would change how every client leaves a draining node.

**Cost.** Up to 2,000 entries on a drained node. The error takes one more dial than at another node.

**Test.** `TestDrainingNodeGivesAnEndedSessionItsFinalError`.
