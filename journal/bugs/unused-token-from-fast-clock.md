# An unused token from a fast clock survives a removal

**Found by** a user trial; [the fix for used tokens](../decisions/moderation-bypasses.md) left it open. It is fixed wherever any node receives evidence of the fast clock. Without that, a node cannot tell such a token from a new one.

**Symptom.** The backend's clock is 30 s ahead. It signs a token and then removes the student, who has not used that token. The token admits the student.

**Why no rule is exact.** A removal should refuse every earlier token and admit every later one, and a backend's clock may be up to 5 minutes ahead. Take two runs with a removal at second 10, and a join at second 60 with `iat` 30:

| Backend's clock | The token is signed at second | The join must be |
| --- | --- | --- |
| 30 s ahead | 0 | Refused |
| Correct | 30 | Admitted |

The tokens are the same bytes, and so is everything else that any node receives. Every rule therefore answers one of the runs wrongly. The rule must be right for the correct clock.

| Option | Verdict |
| --- | --- |
| Revoke 5 minutes ahead | It closes the gap, but a correct backend cannot readmit a student, or reopen a closed room, for 5 minutes |
| Refuse every token while its `iat` is in the future | A backend that is 1 s ahead has its ordinary joins refused |
| A time in the removal | It needs a new field that the backend fills, and the clock of the machine that signed |
| Measure the lead from all joins of a node | It covers a removal before a room's first join, but one wrong token would delay readmissions in every room |
| **Measure the lead from the room's joins, and refuse a token that shows more** | Chosen. Both were first rejected because each leaves a gap. Together they leave only the run above |

**Fix.** A token that joins before its `iat` proves a lower bound of the lead. A removal or a close adds the room's highest one to its time, so with one backend clock it refuses no new token by that rule.
A token that arrives afterward with over 2 s more lead may be old, and is refused if a clock within the 5 minutes could have signed it before the command. The room remembers that refusal until the token expires, so waiting does not help after a first try.
The three new stored fields are optional. 22e1635 erases them, and still enforces the later time.

**Cost.** None with correct clocks. If one of several backend machines is fast, the others' new tokens are refused for the length of its lead after a command, while the room remembers a session with such a token.
If a room has no prompt join from a fast backend, it refuses that backend's new tokens for up to 5 minutes after a command. The error names the lead.

**What remains.** The run in the table: no join has shown the lead, and the token is first used once its `iat` is at most 2 s ahead. A measured lead is also short by the time between the signing and the join, which leaves a window of that length.

**Tests.** `revocation_test.go`, and `TestKnownIssueTokenFromAnUnseenFastClockSurvivesIfItWaits`.
