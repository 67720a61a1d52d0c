# The recorded history and its checker

## Problem
The reference load delivers about 850,000 packets/s, and the recorder runs on the path whose time is measured. The checker must
report no violation for a correct system on an overloaded machine, and must still notice one missing packet.

All numbers are from one run each on a 2-core machine that ran other builds and tests at the same time.

## Packets as runs
| Option | Verdict |
| --- | --- |
| A record or a bit per packet | Not built: it grows with the packet count |
| Runs cut every second | Not built: it grows with streams times seconds |
| Runs cut only at a discontinuity | Cannot tell when the first packet sent after a fault arrived, or which packets were in the measured phase |
| The same, also cut at each phase and fault (chosen) | Two atomic loads per packet |

Recording a received packet takes 86 ns without allocation, with 64 tracks per client (`BenchmarkRecordPacketReceived`). The aim
was a few nanoseconds. The figure includes the lookup by track id and the client's mutex, which a caller of a per-stream recorder
would need too. Summarizing 37 KB of SDP with 80 sections takes 60 µs. The demo's history (66 participants, 305,000 packets
delivered in the measured phase) has 14 MB and is checked in 0.5 CPU-s. A lossy link ends a run at each loss, so there the history
does grow with time.

## Missing packets without interpolation
Estimating a missing packet's send time from its number is unsound once the generator falls behind. The checker uses only the
neighbors' times. A gap is a violation if that whole range is more than 1 s from any outage, subscription change or negotiation of
the track, or if it covers 5 s in which the publisher was sending and both ends were connected.

The first demo run gave 27 violations of check 8 and none of another check: gaps of one or two audio packets at about 30 s, each
at one or two of 39 subscribers, while one-way delay was near 0.6 s. The packets were really missing, so the check stayed as it
was. A 62 s run with 34 participants, jitter, 2% loss and 13 overlapping events (partitions, a store outage, a crash, a restart,
absences of 29 s and 48 s) gave 0 violations.

## The quiet period
It was first 2 s. That needs a second rule in every liveness check ("or for the whole quiet period"), and it is shorter than the
5 s that a negotiation may take, so a correct system could fail check 19. With 5 s, one rule serves all of them.

## Where porcupine fits
An acknowledged change names its own position, so real-time order needs no search: one backward pass decides it and gives the
offending pair. Porcupine on the whole log would cache one bit set of n bits per step. It is used for the operations without a
position, `track_not_found` refusals, against the track's publication and removal. Refusals are reads, so each is checked by
itself; together, k concurrent ones could cost 2^k steps on a failing history.

## Histories of defects
These are synthetic histories in `defects_test.go`, not runs of a modified server.

| Defect | Checks that fail |
| --- | --- |
| No fence | 13, 14 |
| Acknowledge before commit | 9, 11 |
| No request deduplication | 7, 9 |
| Skip a rollback | 15, 17, 19 if the client waits; 16 if it answers anyway |
| Drop the intent after a rollback | 17, 19 |
| Replay with a gap | 6, which also examines the wire, because an SDK can hide a gap by resuming again |

## Wrong assumptions that real runs exposed

| Assumption | Evidence | Rule now |
| --- | --- | --- |
| A node sends nothing before the hello | A soak history was rejected as malformed: a stopping node had sent `retry` first | Only `retry` may precede the hello |
| Every track of a rolled-back offer needs another offer | 3 false violations of check 17 in 2 runs: the only new track had been unpublished | Only additions and removals do. Exempting the negotiated tracks alone would have hidden a lost removal |
| A client fault without a later welcome left the connection intact | An expired session gave a restore time of 0 ms | No sample if the outage lasts until the session ends |

Checks 5 and 20 were at first suspended for the whole of any store fault, so a member that stayed dead disabled their deadlines for
the rest of the run. Counting live members against the quorum would be exact only if the history told when a member has caught up,
so a fault counts in full only if another member has one within 5 s.
