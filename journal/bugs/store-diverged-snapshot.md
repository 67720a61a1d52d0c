# The snapshot of a leader that had skipped transactions replaced intact databases

Found by the independent tester of [the repair of snapshots](store-damaged-snapshot.md). The steps: pause member B for 10,000 entries, invert a bit of `rsfu/generation` on the leader A,
confirm some bans, kill C, resume B, commit 7,000 entries, and start C.

The first fix kept the damage visible in B's copy. The tester's case then timed out while it waited for the 7,000 entries. A and B both failed every transaction, which the nodes took for a majority
that names another store. They logged `store lost`, could not read the generation and exited, so nothing sent entries. C's database survived only because C had not fallen behind.

## Cause
A damaged leader's snapshot was accepted whenever the store could not commit without it. Exactly then the only other holder of the last committed entries is absent, and each new commit moves that member toward needing a snapshot too.

## Options
| Option | Verdict |
| --- | --- |
| Refuse only damage that decides transactions | A damaged key looks like a damaged value, and the receiver has no original of a recent record |
| Refuse every damaged snapshot | It stops the store for good when no better database exists |
| Repair the generation, and apply the skipped entries again | Nothing records the first skipped entry, and the log may no longer have it |
| Refuse until every other member has answered, and none has the commit index | **Chosen** |

## Fix
A sender that has damaged records or a repair mark, and cannot run a comparison, applies that rule. An empty member answers too, so an operator ends the wait by replacing a lost disk.

A refusal had been tried before, and deadlocked: the returning member waited for the leader to commit without it. The leader now reports `withholds_snapshot` until its commit index advances. A member whose verification
fails under such a leader takes the fenced restart, which is safe at any time and needs no commit. The comparison then moves the leadership to it.

The first version [read its commit index too late](store-late-commit-index.md). A snapshot also [inherits its sender's repair mark](store-copy-of-repaired-copy.md).

## Cost
With one member dead, one damaged and one 5,000 entries behind, the store commits nothing until the first answers, even if the damage is in one harmless value. A returning member of the previous release does not know the new field, and waits until it is upgraded.
A leader of that release still sends its damage, and a receiver of that release [still installs it](store-snapshot-to-previous-release.md).

## Tests
`TestDamagedLeaderWithholdsItsSnapshotUntilAbsentMemberReturns` on processes, and `TestDamagedMemberIsTheOnlySourceOnlyIfAllOthersLackItsCommit`.

The tester's wait for 7,000 entries still cannot end, since no running member has the confirmed bans. With that wait limited to 35 s, nothing commits while C is dead, no node logs a loss or exits,
and afterward all members are ready and no ban is missing.
