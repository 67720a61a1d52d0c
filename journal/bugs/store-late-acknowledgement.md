# A rolled-back member's acknowledgement arrived after the leader had verified it

Found by a review of [the restart rules](store-double-vote.md), whose simulation dropped such messages. Once the simulation delivered them, Raft panicked on the restarted member in 2 of 2,000 schedules.
It was not provoked on processes, where it takes a proxy that holds one Raft message for the length of a restart.

## Cause
The leader compares the disk with the acknowledgements that it has received. A later one raises its record of that member above the member's log, and the next heartbeat commits that index.
A shorter log then panics. A longer one of an earlier term applies its own, wrong entries.
The leader's commits were never at risk: it has committed a later entry without the member. A late vote was already covered by the member's abstention.

## Options
| Option | Verdict |
| --- | --- |
| Compare the disk with what the leader has sent | It sends entries to every stopped member, so each restart would erase a disk |
| Filter the messages of the earlier process | etcd's streams have no hook, and its messages name no process |
| Take the fenced path at each restart | Each step of a rolling restart would stop writes for an election timeout |
| End the term by an immediate election | **Chosen** |

## Fix
The member moves to the term after its leader's before it opens a link. All its earlier messages have the leader's term or a lower one, so it ignores whatever they cause, and each new leader starts its record at zero.
That alone is safe. To avoid an election timeout, the member first asks the leader to campaign at once, as the target of a leadership transfer does. The leader has the longest log, so it wins.

## Cost
Each restart of a member costs one round of votes, in which the others can report for a moment that they have no leader. Under a leader of the previous release the member keeps the term, as that release does.

The election can also make the leader send a current follower a needless snapshot, as in 8 of 30 restarts with 15 clusters on 2 cores. By reading, the follower answers a late append of the old term
with an acknowledgement of index 0. Raft ignores that snapshot, but the follower at first marked its database as a copy, so in 4 of 30 runs a damaged third member was not repaired.
A snapshot at or below the commit index now leaves no mark, and 30 of 30 runs were repaired. The transfer was [ended later](store-needless-snapshot.md).

## Tests
`TestVerifiedMemberIgnoresTheTermOfItsLateAcknowledgement`, `TestRestartRulesKeepRaftSafe`, which now delivers these messages, and `TestIntactMembersKeepTheirIDs`, which checks the term on processes.
With the fix, 4,000 schedules passed.
