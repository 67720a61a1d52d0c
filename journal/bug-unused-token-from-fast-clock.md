# An unused token from a fast clock survives a removal

**Found by** a user trial; [the fix for used tokens](moderation-bypasses.md) left it open. It is still open. A node cannot tell such a token from a new one. It could refuse both, which was rejected for its cost.

**Symptom.** The backend's clock is 30 s ahead. It signs a token and then removes the student, who has not used that token. The token admits the student.

**Why no rule is exact.** A removal should refuse every earlier token and admit every later one, and a backend's clock may be up to 5 minutes ahead. Take two runs with a removal at second 10, and a join at second 60 with `iat` 30:

| Backend's clock | The token is signed at second | The join must be |
| --- | --- | --- |
| 30 s ahead | 0 | Refused |
| Correct | 30 | Admitted |

The tokens are the same bytes, and so is everything else that any node receives. Every rule therefore answers one of the runs wrongly. The present rule is right for the correct clock.

| Option | Problem |
| --- | --- |
| Revoke 5 minutes ahead | It closes the gap, but a correct backend cannot readmit a student, or reopen a closed room, for 5 minutes |
| Refuse a token while its `iat` is in the future | The student waits, as above. A backend that is 1 s ahead has its ordinary joins refused |
| Estimate the skew from the tokens of other joins | Above there is none. With several backend machines, the fast one's skew revokes the new tokens of the others |
| A time in the removal | It needs a new field that the backend fills, and the clock of the machine that signed. A backend that can be changed can synchronize its clock, or ban |

**Test.** `TestKnownIssueUnusedTokenFromAFastClockSurvivesARemoval`.
