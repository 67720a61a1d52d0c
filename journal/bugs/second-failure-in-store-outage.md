# A room has no media if both of its nodes fail in one store outage (open)

**Recorded with** the [fixes for standbys in a store outage](standby-in-store-outage.md), which the independent tester of the core prompted.

**Symptom.** The standby takes over the media during an outage, and then fails too. Media returns only with the store.

**Cause.** An activated standby names no successor, and no other node can load the room.

**Why it is not simply named.** An activation may be wrong. The owner then confirms a moderation once the replicas that it feeds have installed it, and would not know of the successor, which could go on forwarding a banned user.
A safe version must make the standby report its successor, and the owner wait for that one or claim again. It was not built.

**Test.** `TestKnownIssueActivatedStandbyNamesNoSuccessorInAStoreOutage`.
