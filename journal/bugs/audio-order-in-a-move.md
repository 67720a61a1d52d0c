# Audio can be out of order in a planned move to a faster path (open)

**Found by** the independent tester of the Go SDK's fixes. bbc96e9 has both forms.

| Trigger | Packets out of order | Control |
| --- | --- | --- |
| Speech resumes after a silence, around the move | 35 in 160 moves with paths 180 ms apart, and 11 with 80 ms | 0 in 120 moves without silence |
| A Go publisher's clock has stopped during an earlier mute | About 270 in 120 moves with paths 100 ms apart, and 13 lost video frames | 0 with a running clock, and 0 without the mute |

**Cause.** The next node's packet waits only if its timestamp appears to skip one of the previous node. After a silence, the last step is the silence's length, so nothing appears to be skipped.
In the second form, which was read from the code, only the owner adds the mute's length to its timestamps. The nodes then have different clocks, as a browser's links do, and audio of different clocks never waits.

**Options, not tried.** Comparing with the smallest recent step would cover some of the first form. The others were released by the timeout of 250 ms, which had begun during the silence.
Audio of different clocks could wait for a silence of the previous node, as video does, which would delay a browser's audio in every move. A publisher avoids the second form by letting its timestamps advance during a mute.

**Tests.** `TestKnownIssueAudioAfterASilenceDoesNotWait` and `TestKnownIssueAudioOfAnotherClockDoesNotWait`.
