# Restarting a store member whose disk may be old

## Problem
A member trusted a disk whose inode seal was unchanged, and after 3 s formed a majority without an absent member. A rollback in place
or a truncated log keeps the seal, and lost acknowledged changes in 12 of 12 runs. The same rules were also too strict: a restarted
member waited without limit while two others ran without a leader, as they do beside a hung disk or a cut link.

## Options
Only the last was built here. The others were judged by reasoning.

| Option | Verdict |
| --- | --- |
| A better check of the disk | None exists: a block-level rollback restores every byte |
| Start once all others answer | Unsafe. If the intact member is cut off or slow, the old disk and the lagging one elect each other. A build with this rule fails `TestOnlyTheMostAdvancedLogCanLead` |
| Also require this log to reach the others' commit indexes | A follower can hold a committed entry without knowing that it is committed |
| Also require this log to reach the others' last entries | Safe, but a leader that loses its majority keeps appending, so the wait would rarely end |
| Start with every link cut, and open a link if either end has the most advanced log | **Chosen.** It also removes the start order and the 3 s timer |

`embed.StartEtcd` sends Raft messages before it returns, so the member now calls `etcdserver.NewServer`, `CutPeer` and `Start` itself.
etcd does not export a follower's last entry. The member reads it from the newest log segment, which works while an fsync hangs.
An old disk may also have forgotten a vote, so the member moves past the highest term among the answers. No test provokes that double vote.

## The cost
With three members and one dead, a second restart waits. `rsfu store force-start` ends the wait, and five members avoid it.
After a forced start, the absent member may hold committed entries that the others have overwritten. The store therefore records the term
of that start, and the leader declares any log stale that ends before it.

## Wrong guesses
- The seal file could not simply go: the previous release exits without it. It is still written, and never read. After a rollback to that release,
  a member whose manifest this one wrote counts as a copy, and rejoins as a learner.
- The previous release cannot report a running member's last entry. Its position at startup is used until it has caught up, and afterward it counts as absent.

## Measurements
One run on 2 shared cores, with an empty store: all three members were ready 0.3 to 0.9 s after each step of an upgrade, a rollback and a second upgrade,
and 1.0 and 1.3 s after restarting a whole cluster of mixed releases.
