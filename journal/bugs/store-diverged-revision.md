# A store member whose revision had diverged stayed ready

Found by the independent tester of the store. With one bit of `rsfu/generation` inverted, every transaction failed its comparison on one member, whose revision stopped.
It passed both checks, later led, and spread its database.

## Cause
The member asked for digests at its own revision, which the others had compacted, and a comparison without answers passed. Each later compaction was beyond its
revision, so it produced no hash to compare.

## Fix
A member reads the others' revisions between two linearizable reads of its own. Intact members apply the same entries, so each answer must lie between the two.
This compares revisions at equal Raft indexes, which etcd cannot report atomically. Digests are taken at the highest revision, which nobody has compacted, and
"has not reached it" is a result like any digest. A member opens its client port only after a majority has answered, and repeats a comparison that failed.

## Cost
Each member makes two more linearizable reads and one request to each peer every 2 s. A start takes up to 2 s longer beside a frozen member, and waits for the scan of each
member that answers. Members of the previous release are not asked for digests, which [can deadlock them](store-digest-deadlock.md), so a majority must be
upgraded before an upgraded member can be outvoted.

## Test
`TestMemberWithDivergedRevisionReplacesItsDatabase`.
