# A join that the room would refuse gets no answer if it cannot reach the owner (open)

**Found by** the independent tester of the recorded histories, from the code, beside the [ended session](bug-ended-session-not-told.md). No run on real processes has shown it.

**Symptom.** A banned user reaches every node but the owner. The join times out instead of getting `banned`. It is never admitted.

**Cause.** No room moves for such a join. A refusal must commit before it is sent, so that another copy of the join cannot succeed later, and the owner commits none for a join that another node holds.

Committing the refusal from the report needs the whole join in the probe, and a rate limit. It was not built.

**Test.** `TestKnownIssueRefusableJoinThatWaitsElsewhereGetsNoRefusal`.
