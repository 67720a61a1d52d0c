# During an upgrade, a store outage moved rooms to a node of a57428b (partly open)

**Found by** the independent tester of the recorded histories.

**Symptom.** One of three nodes ran a57428b, and the store was down for 5 to 9 s. When it returned, the old node claimed 3 to 5 rooms of the others, in 3 of 3 runs. Their clients resumed cold, and some streams lost 1 to 5 packets.
With one release on all nodes, no room moved.

**Cause.** The clients of an owner without the store try other nodes, which report them to the owner. An upgraded node marks its report if it lacks the store too, and a57428b does not.
The owner took the unmarked report for that of a node with the store, and asked it to claim.

**Fix.** An owner without the store treats a report of the previous release as marked, for 8 s. If that node does have the store, it claims the room by its own rule, for the owner's lapsed lease.

**A regression of the first version.** It had no time limit. The independent tester of this fix delayed only the store's replies to the owner, by 2.5 to 10 s. Its lease then did not lapse, and the room made no change in 40 s, in 5 of 5 runs. It had moved after 6 s before.

**Open.** The owner cannot tell that case from an outage of the whole store, so an outage of over about 9 s still moves rooms. `TestKnownIssueLongStoreOutageMovesARoomToThePreviousRelease` shows it.

**Cost.** With such late replies, and only old nodes to move to, the room moves 8 s later. In that tester's case the longest change took 14 s instead of 6 s, which still exceeds the case's limit. We kept the fix, because that is a delay, and the other a loss. With only the owner cut off from the store, and an old node as the only other one, a change was acknowledged after at most 619 and 705 ms before the fix, and 631 and 660 ms after it.

**Test.** `TestOwnerWithoutTheStoreRequestsNoClaimFromThePreviousRelease`. The finder's three runs passed with both versions.
