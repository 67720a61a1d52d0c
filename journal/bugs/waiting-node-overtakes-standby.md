# A node with a waiting client took a crashed owner's room from the standby

**Found by** the independent tester of the [candidate fix](relocation-releases-standby.md).

**Symptom.** One student waited at nodes that the class could not reach, and the owner crashed. One of those nodes claimed the room, and the class stayed without changes, and sometimes without media.

**Cause.** In `decideTakeover`, a candidate counted as the standby when the store returned. Any other node that held the student's `hello` was already probing, and claimed on the first refusal.

**Fix.** A candidate gives the standby its head start after a stall. A node whose probe for the room the owner had answered claims a crash 1.2 s after that answer.
The first version still failed with a 6 s pause of the store: the wait before the crash counted towards `hasStandbyHadHeadStart`, so a claim was queued at the paused store. It now counts from the last answer.

**Cost.** A room without a standby restores up to 1.2 s later at a node where one of its clients waited before the crash. In a plain crash no probe is answered, so nothing is delayed.

**Tests.** The last three in `cluster/candidate_test.go`.

| Wrong claims on five nodes | Before | After |
| --- | --- | --- |
| The student reaches one node, and the store stalls for 1.5 s | 3 of 11 | 0 of 14 |
| It reaches three | 4 of 21 | 0 of 16 |
| It reaches three, and the store pauses for 6 s | 3 of 3 | 0 of 12 |

A `hello` that first reaches a node after the crash has [its own entry](first-hello-overtakes-standby.md).
