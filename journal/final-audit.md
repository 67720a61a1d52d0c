# The final audit of a long run

## Problem

An hour of `churn` (1,600 participants at a time, 10,080 rooms in all, 8 cores) gave no report. The audit ran for over 10 minutes, a store dial timed
out, and the error discarded every measurement. No log of that audit was kept, so the cause below comes from a smaller reproduction.

## Cause

Each room's observer stayed until the run ended. The limit of 16 concurrent audits bounded the joins in progress, but not the sessions, so the audit built up
one session per room that had ever existed: six times the population that `churn` is sized for. Once the CPU is saturated, heartbeats are late, every
observer dials again, and those dials take the remaining CPU.

The reproduction has 2,000 rooms of one participant without media, 5 present at a time, on 2 nodes, 1 store member and 1 worker. Its 2 cores were shared
with other work (load average 9 to 27), so the wall times say little. Each version ran once.

| During the audit | Observers stay | Observers leave |
| --- | --- | --- |
| Result | Aborted after 110 s, with 1,594 observers joined | 83 s, 0 violations |
| The worker's descriptors | 18,171 and rising | at most 73 |
| The worker's memory | 983 MiB and rising | at most 132 MiB |
| A node's descriptors | up to 4,039 | at most 77 |
| A node's memory | up to 318 MiB | at most 97 MiB |

The figures are from samples every 3 to 4 s, which cover the first 62 s of the second run. The collapse began at about 900 observers. A goroutine dump of the worker had 17,825 pending
WebSocket dials and 17,657 runnable goroutines. The store timeout itself was not reproduced; a starved worker would explain it.

Wrong guesses: a store connection per room (there is one per worker), fixed waits (there are none), refusal by admission (an observer has a load of 2), and
quadratic work in the checker or the report. `load check` takes 1.3 CPU-s and 43 MiB for those 2,000 rooms, and 4.9 CPU-s and 81 MiB for five copies of them.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| No observer in an ended room | Weaker: the join also shows that a released or deleted room can be claimed, and without store access it is the only audit |
| Audit a sample of the rooms | Weaker |
| Audit each room when it ends | Adds load to the measured phase, and misses a loss in a later fault |
| Close the observer's sockets | The node keeps each session for the resume window |
| The observer leaves after the store is read | Chosen: the same checks, with one more commit per room |

## A failure after the measured phase

The report is now printed in any case, with the errors in `failures`, and the history is kept. The checker treats a room without an audit like one in a run
without store access, and still returns an error, so that a saved history cannot pass later. It ignores that room's observer, whose interrupted join would
be a false violation. A history without its quiet period is not checked at all, because most checks take their deadlines from it.

## The trend in the summary

It showed five single samples. One node's memory varied between 151 and 297 MiB in that hour, with 36 MiB live, so single samples could
hide a leak or suggest one. It now shows the mean and the peak of each sixth.
