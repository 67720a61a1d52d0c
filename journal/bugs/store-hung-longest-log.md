# A hung disk with the longest log blocks a restart of all members

Found by the independent tester of the store. It is open. [The first fix](store-recovery-waits.md) names the member and raises an alert.

## Cause
C has an entry that A and B lack, and cannot be elected, because a candidate saves its term first. Two histories give A and B the same disks and the same answers:

1. Only C wrote the entry, and it was never confirmed.
2. B wrote it too, it was confirmed, and B's disk was then rolled back.

Electing A or B loses a confirmed change in the second, which has only one old disk. So no rule may elect them while they lack that entry.

## Options
| Option | Verdict |
| --- | --- |
| Elect A or B after a timeout | It loses data in the second history |
| Let C lead without saving its term | It could vote twice, and etcd sends no message before the save |
| Copy the end of C's log into A's files | Sound if C's reads still work, which a hung disk does not promise. It writes etcd's log behind Raft, with conflicts, membership changes and snapshots. Not built: an error would lose data, and the wait loses none |

An operator who knows that no disk was restored stops C and forces the start, which loses nothing.

## Tests
`TestKnownIssueHungDiskWithTheLongestLogBlocksARestart` shows the rule, and `TestWaitForMostAdvancedLogNamesItsMember` the wait on processes.
