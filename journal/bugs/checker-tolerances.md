# The checker allowed more than the documents

**Found by** a comparison of the checks with the promises.

| Check | It allowed | It allows | Test |
| --- | --- | --- | --- |
| 20 | An expiry after 45 s, where 37 s are promised | 39 s, which includes two margins for observation | `TestEachCheckFailsByItself` |
| 8 | Pauses without congestion for 20 s plus 10% of the run | 21 s: one documented recovery from overload, and the margin | `TestPauseAllowanceDoesNotGrowWithTheRun` |
| 3, 5, 20 | No deadline throughout the faults of any two store members that were within 5 s of each other | No deadline only while a majority may be absent | `TestOnlyTheLossOfAMajorityIsAQuorumLoss` |
| 3 | 5 s until a crashed node's clients are served, where 2 s are promised | 2 s, for an RTT of up to 200 ms and without a second fault | `TestMissedDeadlineIsAViolation` |

A limit of 2 s for every restore was rejected: check 3 also covers overlapping faults, links with 400 ms and 10% loss, and keyframes that take a second to send, for which nothing promises 2 s.

One needless pause of 20 s still passed, which needed [evidence of overload](checker-needless-pause.md) in the history.
