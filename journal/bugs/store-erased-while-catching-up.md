# An intact member was erased after it stopped while catching up

A lead of the independent tester of the store. A member restarts, the leader is [elected again](store-late-acknowledgement.md), and the member is killed before it has received the first entry of that term.
Its next start erased its disk. Nothing was lost, but the store had one voter less until a snapshot had arrived.

## Cause
The leader called every log stale that had been acknowledged in its term and ended in an earlier one. Such a log may be an old image with other entries, which the next heartbeat would commit.
Since each restart causes an election, it is also the log of every member that is more than one message behind.

## Fix
A verified member now ignores the leader's current term, so that heartbeat cannot reach it. It says so in its request, and the leader skips this check. It remains for members of the previous release,
which resume in the same term. Comparing the term of the last entry with the leader's log would be exact, but etcd does not export that.

## Cost
None. An old image of this kind catches up instead of being erased.

## Tests
`TestMemberThatStopsWhileItCatchesUpIsNotStale`. `TestRestartRulesKeepRaftSafe` uses the new rule.
