# The checker allowed more than the documents

**Found by** a comparison of the checks with the promises.

| Check | It allowed | It allows | Test |
| --- | --- | --- | --- |
| 20 | An expiry after 45 s, where 37 s are promised | 39 s, which includes two margins for observation | `TestEachCheckFailsByItself` |
| 8 | Pauses without congestion for 20 s plus 10% of the run | 21 s: one documented recovery from overload, and the margin | `TestPauseAllowanceDoesNotGrowWithTheRun` |
| 3, 5, 20 | No deadline throughout the faults of any two store members that were within 5 s of each other | No deadline only while a majority may be absent | `TestOnlyTheLossOfAMajorityIsAQuorumLoss` |

**Not fixed.** Check 3 fails a restore at 5 s, and the target for a restart is 2 s. The check also covers pauses, partitions and slow links on any hardware, for which nothing promises 2 s.
`TestKnownIssueRestoreAboveTwoSecondsIsNoViolation` shows the gap. A history also still lacks evidence of whether a node was overloaded, so one needless pause of 20 s passes.
