# An overloaded node shed video too late, and lost audio

**Found by** the load tool. `two-core-crash` with seed 601 had 159 violations of check 8, with packets missing on lossless links. We traced it with a temporary build that logged each slow batch, drop and change of socket.
The runs below had 10 cores of a busy 32-core machine, whose load average was 35 to 190 and differed between them. None was on an idle machine.

**Cause.** After the kill, each survivor had more work than its one worker could do. A room that waits has a larger next batch, so the delay doubled or tripled with each one: 159, 283, 348, 487, 922, 2,486 and 3,917 ms in one room.
The shedder needs a period of four batches, and judges it by the fastest. It acted after 7 s. By then:

1. Clients had heard nothing for 2 s, and replaced their sockets. The datagrams of all new addresses share 1,024 entries of a room's batch, so 30,000 to 52,000 were dropped.
2. The shedder dropped the audio that had waited 1 s in the same batch in which it first shed video, without waiting for the effect.

We first guessed at the SDK's silence probes, which caused under a tenth of the changes, and at an uneven choice of standbys.

**Fix.** A room sheds all video before a batch that has waited longer than the previous one, if that had waited 250 ms. It drops audio only after a batch without video has taken 1 s.

| `two-core-crash` | Listed violations for missing packets | For long pauses | Largest delay, s |
| --- | --- | --- | --- |
| a57428b | 8 | 67 | 1.0 |
| Before | 142, 253 | 69, 26 | Not recorded, over 4 |
| Three growing delays, measured after each batch (not kept) | 60, 17 | 57, 45 | 6.5, 1.4 |
| **Two growing waits, measured before each batch** | 0, 0 | 98, 106 | 1.0, 0.5 |
| The same with a [second worker](idle-core-in-overload.md) | 0, 0, 0 | 41, 58, 35 | 0.6, 0.8, 0.7 |

With each node pinned to 2 cores of its own, one run with both fixes had no violation and no pause. One before them had 189 for missing packets, but the machine was twice as busy and the generator fell behind.

**Cost.** A burst of joins sheds video more often. An overload within 30 s of that counts as a recurrence, from which video takes 20 s to return.

**What remains.** Both `two-core-*` scenarios still fail on this machine without that pinning, because the survivors pause video for over 21 s (`TestKnownIssueReturningOverloadPausesVideoForOver21Seconds`).
A faster recovery would overload them again sooner.

The early rule needs half of all workers' CPU time. In `BenchmarkForwarding`, a tenth of a room's work is serial, so one room alone cannot reach that with more than 11 workers, and only the rule of four batches applies.
By that profile, the room would have to send over 2 million packets a second. We kept the rule, because a lower share would take two stalls of a busy node for an overload.

**Tests.** `TestCPUTimePerWorkerFollowsTheProcessClock`, `TestShedderActsBeforeAGrowingWaitReachesASecond`, `TestRoomShedsVideoAtItsSecondLateBatch` and `TestShedderDropsAudioOnlyIfSheddingVideoIsNotEnough`.

The [overload controller](../decisions/overload-controller.md) has since replaced the shedder and these tests.
