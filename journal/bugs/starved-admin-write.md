# Frequent commands starved a write of the command line

**Found by** the independent tester of preconditions.

**Symptom.** `rsfu room ban` failed with `retry` after 15 s while a backend set that identity's grants ten times a second.

**Cause.** Each attempt's precondition is one round trip old when it arrives, and any conflicting command in that time supersedes it.

| Option | Problem |
| --- | --- |
| Accept an attempt after several refusals | That attempt can be abandoned too. The owner receives the same messages in both cases |
| Let fewer commands conflict | Tried for mutes. [A late close then forgot a mute](late-close-forgets-mute.md) |
| Delay the conflicting commands from the first request on | Every write would delay the others, and so would every abandoned one |
| Delay them after two refusals of one key | Chosen |

**Fix.** `internal/cluster/reservation.go`. After the second refusal, the owner answers conflicting commands with `retry`, which their nodes repeat, until the third attempt arrives. The order of commands is checked as before.
A node reports an outdated forced deletion to the owner, which treats it as a refused close. Other attempts without a precondition get no reservation: they are repeated within 100 ms, and would wait for each other in turn.

**Cost.** A conflicting command, a mute too, waits for one round trip of the distant sender. If that sender gives up just then, it waits for two, and at most 5 s. After a forced deletion it waits the full 5 s, because that can take 2 s more in a busy room.
The peer command has two new fields, which a57428b ignores or refuses.

**Tests.** `TestThirdAttemptOfADistantSenderIsNotSuperseded` and `TestRefusedDeletionsDelayModerationsForALimitedTime`.
