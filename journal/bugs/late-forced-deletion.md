# An abandoned forced deletion ended the next lesson

**Found by** the independent tester of the recorded histories.

**Symptom.** A forced deletion got its precondition while the stored room was empty. A tutor joined 7 s later, and the delayed request then ended the lesson. A precondition also held again after a ban and an unban.

**Cause.** The checksum covered only the room's instance and its current limits on tokens. Neither changes with a new lesson, and the limits can return to an earlier value.

| Option | Problem |
| --- | --- |
| Cover the log's position | It never holds in a room with 20 commits a second |
| Cover whether the room has participants | That is the same in two consecutive lessons |
| A time limit | It compares the clocks of two nodes, and a lesson can start within it |
| Cover the last command's receipt and the oldest session or, in an empty room, the last event | Chosen |

**Fix.** `State.DescribeVersion`. Each command appends a receipt, so no value returns. A room whose oldest session lives has not been empty.
Frequent commands would now starve the deletion, which [a reservation](starved-admin-write.md) prevents.

The same role also showed that the check preceded the store's transaction by any time: a transaction that was retransmitted after an outage of 1.5 s erased a confirmed ban, 5 of 5. That transaction now requires that the room has neither a claim nor a commit from after the check.

**A busy room.** A room that always has a commit in flight refuses every such transaction, so after 2 s of refusals it required only the same owner. When a proxy held that transaction, it erased a ban that was confirmed meanwhile, and the student joined.

| Option | Problem |
| --- | --- |
| Relax the condition after three refusals | A room with some idle time between its commits can cause those by chance |
| Fence the owner first | It claims the room again at once, and a deletion that is then refused has interrupted the lesson |
| Write one more key with each commit that changes `State.DescribeVersion` | Chosen |

The relaxed transaction requires that `rsfu/versions/ROOM` is unchanged. Each claim writes that key too, so one that is older than the owner record shows an owner of a57428b, beside which the transaction stays strict.
The key is outside the log, because a57428b decodes every key there. In the same run, with an owner of either release, the deletion now gets 503 and the student stays banned.

**Cost.** One more store read, and up to 2 s more in a busy room. Each running room has one more empty key, which stays behind if a node of a57428b releases or deletes the room.
A room on a node of a57428b that always has a commit in flight cannot be deleted by force: the request gets `retry` after 15 s. A distant sender's deletion gets `retry` for as long as the oldest session ends during every round trip
(`TestKnownIssueForcedDeletionFailsWhileEachRoundTripEndsTheOldestSession`). A close is not affected.

**Tests.** `TestPreconditionOfAForcedDeletionHoldsUntilACommandOrTheNextLesson`, `TestLateTransactionOfAForcedDeletionKeepsALaterBan`, `TestForcedDeletionSucceedsIfACommitPrecedesEachTransaction`,
`TestOnlyCommitsThatOutdateAForcedDeletionChangeTheVersion`, `TestForcedDeletionIgnoresNoCommitOfThePreviousRelease`, and `receipt conditions` in the store's contract.
