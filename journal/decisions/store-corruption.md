# A store member with a corrupt database

## Problem
One inverted bit in a follower's database was served to a node, which saved it again, and so erased a ban on all members.

## Options
The first three were judged from the source of etcd 3.7.4, and not measured.

| Option | Verdict |
| --- | --- |
| The feature gate `InitialCorruptCheck` | One differing peer stops an intact member. It skips a member that is behind a compaction, which here takes 10 s, and waits 6 s for each silent peer |
| The feature gate `CompactHashCheck` | It finds the corrupt member, and then raises an alarm that makes all members refuse requests |
| Call etcd's `HashByRev`, and let a majority decide | Each peer holds the shared read transaction for a whole scan, which stalls writes at every restart |
| Before serving, compare a digest from a concurrent transaction. Afterward, compare etcd's compaction hashes. A majority decides | **Chosen.** The second check costs no scan. An outvoted member erases its disk once the leader has committed without it |

A running member can serve a damaged value until the next compaction. The checksums in the records cover that interval.
The digest's duration on a database of hundreds of megabytes has not been measured.
The vote was later changed for [copies](../bugs/store-copied-damage.md) and [diverged revisions](../bugs/store-diverged-revision.md).
