# The verification of a limit paused video under random loss

**Found by** the independent tester of the video fixes, as a regression of [the verification](backlog-after-switch.md).

**Symptom.** A camera of 560 kbit/s and two microphones went toward 1 Mbit/s with 10 or 15% random loss. At 15%, a mean of 5.0 of 20 subscribers failed check 8, against 2.8 before the verification.

**Cause.** Under random loss few windows are lossless and the loss always exceeds 3%, so any limit that was 85% used became 90% of what had arrived. Correct limits of 900 kbit/s fell below what the camera needed.

**Options.** We ran two changes beside the unchanged server, with 40 subscribers in each run, on 32 cores at a load average of about 100. The generator kept up in 7 of 10 seeds.

| | Check 8 violations in those 7 runs | Sum | Sum of all 10 |
| --- | --- | --- | --- |
| Unchanged | 6, 10, 5, 2, 8, 11, 4 | 46 | 78 |
| Restore the limit if the loss has not halved a second later | 6, 2, 3, 2, 5, 2, 3 | 23 | 42 |
| Verify only if less than 50 ms of queue is visible | 4, 4, 3, 2, 3, 3, 5 | 24 | 52 |

**Fix.** The last option, which is one condition. Restoring needs more state, and keeps the wrong limit for a second. With two further seeds, the fix had 2 and 0 violations, the unchanged server 9 and 6, and the server before the verification 5 and 9.
The verification exists for a queue that the base delay hides, and the detector can find a queue of 50 ms by itself.

**Cost.** An overestimate behind a visible queue waits for the detector, as it did before the verification. In the link model, 66 combinations of queue length, initial fill and overestimate lost the same fraction of audio with and without the change.
`video-class-switch` passed with seeds 701 to 706, and its longest restore time was 2.5 s.

**A short queue.** With random loss and a queue of less than 50 ms, the limit still fell by a quarter. A correct limit drains that queue and a limit that is too high does not, so the verification now also keeps a limit
that lowers the mean delay to 10 ms below the least delay of the last congested window. Jitter raises that mean, and so restores the earlier behavior. This was measured only on the link model.

**Still open.** The remaining violations in the table were not investigated; the tester saw 1 to 3 per run with no verification at all.

**Tests.** `TestRandomLossKeepsALimitBehindAVisibleQueue`, `TestLimitIsNotVerifiedAfterALosslessWindow` and `TestRandomLossKeepsALimitThatDrainsAShortQueue`.

The independent tester of this fix also saw check 8 fail on that link with 5% loss (4 violations in 6 runs, and 12 in 4 runs of bbc96e9) and with none (1 in 6 runs, and 1 in 4). The cause was not found, and the test above does not show it.
