# An absent member returned with its old data after a forced start

Found by the independent tester of the store. After `rsfu store force-start` with a rolled-back disk, the absent member returned without erasing
its data. With a higher term it became the leader and overwrote the others. Without a leader it joined unchecked, and acknowledged entries that
it lacked, because Raft answers an append below its commit index with that index. Both lost bans that were confirmed after the forced start.

## Cause
The only record of the forced start was the key `rsfu/forced-term`. It was written after the election, only a leader read it, and it assumed that
the forced term exceeds the absent member's.

## Options
| Option | Verdict |
| --- | --- |
| Remove the absent members' ids from the membership | Needs a leader, so the time before the first commit stays open. It also shrinks the quorum of five members to two |
| Refuse links by member id | A rolled-back disk may not know the absent member's current id |
| Save "a log of this name that ends before this term is void" beside the log, before any link opens | **Chosen** |

## Why it is safe
1. *One member decides.* The member that gets the command reports `force_requested`, polls the others, and saves an exclusion for each that does not answer.
   A member that sees the request opens no link before the decision. An absent member that returns meanwhile therefore either answers the poll, and no
   force is needed, or finds itself excluded.
2. *A majority has saved the exclusion before anything commits.* Force applies only if fewer than a majority of others answer, so the forced members are exactly
   a majority, and each election needs all of them. A link opens only to a peer that reports the exclusion as saved.
3. *The absent member learns of it before it starts Raft.* Both restart paths need the answers of a majority that excludes it, which contains a forced member.
   It then starts only with an empty disk, under a new id. The others count it as an empty member, so it ends their wait without taking part.
   Members copy exclusions from each other at each start and never drop one.
4. *The term separates the two histories.* It is a [fence term](store-double-vote.md): 2^24 above every term that the forced members know, and at least the Unix
   time in nanoseconds. The clock matters only if every forced disk has missed or forgotten an earlier fence term; it must then not have gone back to that time.
   Each later leader has a higher term, so the log of a member that has rejoined is never excluded.

## Cost
The absent member's disk can no longer replace a forced member's: if one of those is lost before it has rejoined, a majority of the disks is lost.
That holds from the decision on. With five members and a forced one killed before the first entry, the other four waited, and recovered with all data when it returned.
A member of the previous release ignores exclusions. Under a leader the key still stops it; without one, the others wait until it is stopped.

## Tests
`TestAbsentMemberReturnsFromLaterElections` and `TestAbsentMemberReturnsWhileForcedMembersHaveNoLeader`.
