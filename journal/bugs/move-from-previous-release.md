# A room cannot be moved from a node of a57428b

**Found by** the independent tester of operations. It is open.

**Symptom.** The move fails with `retry` if the target or one of the room's clients is upgraded. The room stays and keeps working.

**Cause.** The old owner hands a room over only once every client has prepared a connection to the target, with messages that replicas have replaced.

**Options.** Upgraded nodes and SDKs could keep the old preparation, which is a second failover path. Or the target could claim the room without asking the owner. That interrupts media as a crash does,
and gives up the rule that a move fails if a client cannot reach the target. Stopping the old node moves its rooms, and is the next step of the upgrade anyway.

**Test.** `TestKnownIssueMoveFromThePreviousReleaseFails` runs that release.
