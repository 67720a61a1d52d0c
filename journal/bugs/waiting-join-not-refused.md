# A join that the room would refuse got no answer if it could not reach the owner

**Found by** the independent tester of the recorded histories, from the code, beside the [ended session](ended-session-not-told.md). It was later reproduced on real processes.

**Symptom.** A banned user, or one with an expired token, reached every node but the owner. The join timed out instead of getting `banned` or `token_expired`. It was never admitted.

**Cause.** No room moves for such a join. A refusal must commit before it is sent, so that another copy of the join cannot succeed later, and the owner committed none for a join that another node held.

**Fix.** The owner commits the refusal from the report, under the identity's limit on refused joins. The next report then finds an ended session, whose reason the holding node sends.
Our first guess was that the report needs the whole join. The identity and the token's times suffice: a join that fails only for its tracks moves the room, and is refused there.

**Cost.** One commit for each such join, as at the owner. The report has one more optional field, and now includes joins with expired tokens. A node of the previous release neither sends nor reads joins in a report.

**Test.** `TestRefusableJoinThatWaitsElsewhereIsRefused`.
