# An independent check of the features together

A model that had written none of the product listed what the brief and the documents promise, and checked real processes against that. Earlier checks had tested the features mostly one at a time, and several with programs that were not kept.
This one is [`tests/promises/check`](../../tests/promises/README.md), which anyone can repeat. Its runs shared 2 cores of a machine whose load average was 70 to 250. The rooms of 249 had 28 of its cores.

## Promises, and what had not been checked

| Promise | What the earlier checks lacked | Added |
| --- | --- | --- |
| A session resumes within 30 s with every event; one order; one owner; collisions; no half-applied change | Runs with several features at once, and rooms that start among the faults | Each run combines messages, attributes, groups and moderation with its subject. `-late-rooms` |
| No nonce has two packets, in either design | The committed audit had only the keys of moving transports, and only what clients receive | An overlay reports the clients' keys. Both directions are audited |
| [One winner per grant](two-winners.md) after a restore of the store | On real processes the owner had always noticed the restore, so the vote had never decided | `-two-winners` |
| No packet arrives twice, and none passes a confirmed mute, ban or group | The wire of the two links, which are the default | The same audit, with those keys |
| A message reaches its audience once; attributes follow their grants | Cells, and a change of release with all processes down | Checks 24 to 27 in those runs |
| A recording has the lesson, nothing muted or private, names its gaps, and lacks at most 2 s after a crash | `rsfu record` had never run under overlapping faults, and no check compared its files with what was sent | `-recorder-processes`, and an audit of the files |
| A room of 250 fails over as a class does | More than 120 participants with flowing media | 249 open microphones, and an observer |
| A lost region loses nothing | Regions beside relays, recorders and cells | Those combinations |
| A room is in one cell, and the other cells notice no fault | The checker let a fault in one cell exempt the others. Nothing was kept | `-cells`, with a history for each cell |
| A [restored cell](restored-cell.md) keeps the bans of its backup, splits no room and refuses earlier tokens | It is new | A temporary program, below |
| An upgrade and a rollback keep every session; formats 1 and 2 open whole | The archives of `tests/upgrade` are from 0.1.0 and 0.2.0. No check had opened format 1 or 2 as 0.3.0 writes it under load, from the disks alone | `-cold-upgrade`, and `-first-binary` for a store that 0.1.0 has created |

## What was wrong

| Find | Evidence | State |
| --- | --- | --- |
| **A client that publishes video stayed on an isolated owner, and could lose its session.** That owner forwards nothing after 2 s, but its RTCP feedback counted as media, so a client without a standby link did not search | Check 3 in one run, with 5.1 s. A directed test then isolated the owner for 50 s: of 20 such clients, 9 had no media for 5 to 19 s, and one expired although it reached three healthy nodes. Clients with only audio left within 4 s | [Fixed](../bugs/rtcp-of-an-isolated-owner.md). All 15 then left within 3.7 s |
| A participant left a group by itself, and a member of that group heard it 1.6 s after the acknowledgement | Check 8 in 2 of 10 small runs with `-groups`. Both had just been at a stale owner that kept its permit with a second isolated node, and the Go SDK kept its links there for 3 s, with copies of the audio | Fixed: the Go SDK closes those links with the acknowledgement. A browser sends copies only to its current standby. CI had just got that run, and lost it again |
| On a moving transport, a late packet of the previous node passed its skipped numbers to a Go application | Check 8, seed 401: two consecutive frames were 8,174 numbers apart | Fixed, with `client/skip_test.go` |
| A standby that had regained the store did not claim from a paused owner for 3.3 s | Check 3, seed 402: an owner after 5.5 s. The standby had not heard that owner's heartbeats before, so it could not suspect it | [Later fixes](../bugs/no-owner-after-overlapping-faults.md) address an activated standby without the store. This case was not repeated, and is part of O42 |

## Runs

These ran while the features were still changing, from 15c6ba23 on.

| Seeds | Subject | Result |
| --- | --- | --- |
| 401, 503 | Moving transports with relays, simulcast and an operator; 401 with regions | The skipped numbers. In 503, 0.8 s of media was missing at the very end, while two builds took the same cores and packets were 0.4 s late |
| 504 | Moving transports on lossy links | The isolated owner |
| 402, 423, 502 | Two links with hedged audio, relays or loss, and recorders | The late claim. Nothing else |
| 424 | Regions with relays, late rooms and recorders | No violation |
| 421 | Cells with relays, late rooms and recorders | Only the drained node of the wrong guesses |
| 441 | Cells, regions and moving transports together | No split room and nothing on the wire. Check 3 by up to 0.5 s, when all three nodes of a cell had faults within 2 s. Checks 3, 5 and 8 while other tests made packets a second late |
| 403, 442, 507 | A rolling upgrade and a rollback; 442 from format 1 and under all faults | No violation. 442 finalized too late to test messages, so a run now lasts until a quarter of its duration has followed that |
| 422, 508, 509 | Formats 1 and 2 from the disks alone, in both directions | No violation |
| 426, 452 | A room of 249, on two links with a recorder, and on moving transports | No violation in 9.7 million packets |
| 412, 413, 415, 432 | Earlier versions of [two winners](#two-winners) | No reused nonce |

The 18 built-in scenarios for 2 or 3 cores, apart from `soak`, passed at dab745c6 with `run-scenarios`.

### The last check

At c34be835, `check 61` ran three clusters at once on the 2 cores, at first beside a full CI run. That was too much. `moving-lossy` passed, and the other three runs of the two designs failed checks 3 or 8, mostly in the same seconds, while packets were late.
Their audits of the wire and the recordings found nothing. In `regions` and `cells`, the stores then kept losing their leaders, also one without a fault, and the check was stopped. Its own processes used 176% of the 200%.

The runs were repeated at 31ce6269 with new seeds, on 28 shared cores, and with 75 s of faults in place of 120 or 180. The last three rows had 2 cores, 28 and 2.

| Seeds | Run | Result |
| --- | --- | --- |
| 6201 to 6203, 6205, 6206 | `two-links`, `two-links-lossy`, `moving`, `regions`, `cells` | No violation |
| 6208, 6209 | `format-1`, `format-2` | No violation |
| 6207 | `upgrade`, with fewer kinds of fault | No violation. Its first run failed because the test sent SIGTERM to a recorder 20 ms after its start, which it no longer does |
| 6210 | `large-room`, with 25 s of faults | No violation in 4.9 million packets |
| 6212 | Two winners | No reused nonce. Three clients voted for the owner, and four for the standby |

The whole script has not run on 32 quiet cores, so its 10 minutes are an estimate from its runs' durations.

### A restored cell

Three cells started 48 rooms with a ban each, half of them with a tutor, while the weights changed. One store was backed up halfway, and some of its rooms were then deleted and started again.
It was restored with its nodes killed, with its nodes running, or empty. A join raced with `rsfu cell restore` in each room, and a third cell's store was paused for 3 s.
In four runs, no room was in two cells, every ban outside the lost store or in its backup held, every earlier token was refused, and the other cells' tutors saw the next join. The lost sessions ended with `store_lost` in the three runs that waited for that.

## Two winners

The store is copied just after the owner has lost it, so the owner has seen nothing newer. The standby claims, and then loses the store, which is restored for the owner. Both thus win the same epoch, and no node can notice. Half of the clients stay with each.

No nonce was reused, and no client voted for both. With a node that takes the remainder without a vote, the same run found 197 reused nonces. **Four earlier versions of the run passed with that defect:**

| Version | Why the defect did not show |
| --- | --- |
| The standby's side sent for 35 s | All clients followed the owner's higher epoch. And a camera on busy cores sent only 750 packets a second, so the run now counts packets |
| The standby's clients could not signal to the owner | A replica uses a stream's indexes only while it receives that stream. The tutor's datagrams are now copied to both |
| The stream was a camera | The owner paused it for clients that sent it no feedback. It is now audio |
| The run ended after 73,728 packets | Go clients had stopped getting advance packets, so the first collision moved by a rollover and a skip |

A Go client closes its link to one replica before the other can claim, so none received both ballots. The rule by which it refuses the second is therefore tested only in the simulator.
The loser keeps forwarding under numbers that the winner later uses again. The client rejects those packets by their rollover counter, as the design intends, so this run omits them from the rule of one content per number.

## Wrong guesses

- **The skipped numbers were first blamed on the size of the gap.** The limit is 1,024, so that was wrong. The history showed that the packet came from a source that had already been replaced.
- **A recording had a frame twice.** It was one keyframe in both layers, which a node sends when it switches there. The audit accepts only that repetition.
- **A cell of three nodes had no media for 5.3 s.** One was paused, one lacked the store, and the operator had drained the third, which the history does not record. The run with cells has no operator now.

## Not covered

Browsers, and so their vote by RTCP. Media over TCP on the wire. TLS between the processes. The playback of the audited recordings, whose payloads are synthetic. The SDK of 0.3.0 under overlapping faults: it runs only through an upgrade and three scripted partitions.

## The whole check on d459b0db

`tests/promises/check 9001` took 396 s on 32 idle cores. Eleven of its 14 runs passed.

| Run | Violation | Reading |
| --- | --- | --- |
| `cells` | Check 3, 12 times: service returned 5.3 s after a partition that overlapped other faults | O42 |
| `moving-lossy` | Check 8: 30 packets reached a Go application twice, from two nodes | Not traced. It is M26, and was seen only with the flag |
| `upgrade` | Check 8: a packet was sent after a confirmed mute | The user had unmuted at 154.616 s, and the reported packets were sent from 154.619 s on, within that unmute. So this appears to be the checker's error (C5), which is not traced |

The 43 built-in scenarios that need 32 cores and last at most 130 s passed on d9eb46f4, one run each. Later commits changed only tests and documents.
