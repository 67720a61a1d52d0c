# A rolled-back store member voted twice in one term

Found by the independent tester of the store. A member voted, crashed, restarted on an earlier image and voted for another candidate. Two members led in
term 3, and 3 of 6 confirmed bans were lost.

## Cause
The member advanced to one above the highest term that the others reported. They reported the term of their last applied entry, which a candidate has left behind.
The member was also free to vote in the new term, and a member that a leader had verified advanced no term at all.

Reporting Raft's term is not enough with five members. An absent candidate can be any number of terms ahead, because granting a pre-vote changes no term.
An absent leader can count a forgotten acknowledgement together with one that is given after the member has polled the logs.

## The rules, and why they are safe
B is the restarted member. The argument assumes that no other disk has forgotten anything.

**Without a leader** (`fence.go`). B starts with all links cut, and votes for itself in a *fence term*: 2^24 above every answer, and at least the Unix time in nanoseconds.
1. *The fence term exceeds every term that B has forgotten.* A term grows by one per election or by a fence. Each election takes an election timeout and a majority's
   pre-votes, so 2^24 that a majority never learns of take 19 days or more. A member opens no link until a majority has its fence term, so any later majority of answers reports it.
   The clock covers what the answers cannot: a forced start, and a fence request that was in transit during an earlier rollback of the same disk.
2. *No earlier term commits anything that B has not seen.* B sends the term to the others, and reads each log only after that member has reported the term.
   Either all others have it or are stopped, so no earlier leader or candidate is left. Or a majority without B has saved it, so every quorum of an earlier term contains
   a member whose acknowledgement preceded the read. The first case needs no disk write, so three members still restart beside a hung disk.
3. The most advanced of those logs therefore has every committed entry, and [the link rule](../decisions/store-restart-rule.md) elects no log behind it.

**Under a leader** of term L, which has committed an entry without B. A candidate saves its term before it asks for a vote. If all other members answer and none is
above L, B has therefore granted no vote above L. It votes for itself in L, and so grants no new vote in L or below. Otherwise it takes the path above.
It also [leaves term L](store-late-acknowledgement.md), in which an acknowledgement that it has forgotten may still arrive.

The first version skipped the fence beside an absent member, because a candidate whose request predates the leader's new entry cannot win. 2 of 10,000 seeded schedules with five members
then had a second vote in one term. The rule that needs no such argument was chosen.

## Related faults
- The leader compared only the index of an old log with what the member had acknowledged. A longer log of an earlier term passed, and the next heartbeat committed its wrong entries.
- A running member reported a snapshot as its last entry before a hard state had made it valid.

## Cost
With one of five members absent, each restart of another costs an election, and stops writes as a failed leader does.
A restart without a leader takes one or two more polls of 100 ms, and terms become large numbers. Five members of which one is absent, one has a hung disk and
one restarts now wait. A member that stops before it has any entry of its leader's term, but after acknowledging older ones, rejoins with an empty disk.
Members of the previous release adopt no fence, so the rules hold once all members are upgraded.

## Tests
`TestRestartRulesKeepRaftSafe` runs the Raft library with these rules under seeded crashes, rollbacks, pauses and unbounded delays. It checks one leader per term, one vote per
member and term, and one entry per index. Its polls and disk writes are atomic.
The simulation has its own copy of `tryStart`, and no CheckQuorum, log compaction, membership change or forced start.
The seeded schedules fail without the link rule or the leader's check of the term. They rarely or never find the faults that need five members, so `fence_test.go` has one directed
schedule for each: without the margin, without waiting for the others to adopt the term, and without either rule under a leader.
CI runs 64 seeds for each of three and five members. `-schedules 10000` passed once.
`TestRestartWithoutLeaderSkipsTheTermsOfAbsentCandidates` checks that processes adopt a fence term. The clock alone satisfies it, so only `fence_test.go` covers the margin.
