# An ICE restart drops the previous credentials too early (open)

**Found by** the independent tester of the browser's ICE restart.

**Symptom.** With a signaling round trip of 200 ms and undelayed media, Chromium's path became `disconnected` 5 s after the restart of a resume, and then `failed`. The page was `reconnecting`, and 9 of 69 audio samples were silent.
That is one run. With [a reverted change](bug-unanswered-ice-restart.md) that restarted more often, the disconnection recurred in 7 of 9 runs, and in 0 of 4 without the delay.

**Cause, inferred.** Chromium checks from its new ports with the node's previous credentials until it applies the answer. The node answers those checks only until the offer arrives.
Chromium stays on such a pair, which had responses to only its first 1 to 3 checks. Nobody ran it with equal delays for signaling and media.

**Options, not tried.** The node could answer checks for its previous credentials until the next restart. `TestCredentialChangeKeepsDTLS` requires their refusal, and the protection against [replayed checks](bug-replayed-check.md) must be reviewed for it.

**Test.** `TestKnownIssueICERestartRefusesChecksBeforeItsAnswerIsApplied` shows the node's part.
