# An image of a forced member crashed both intact members

Found by the independent tester of the store's fixes. A member was forced on an old image, which gave up 2,000 entries, and the absent member rejoined.
All three then restarted, the first on the disk that it had before its rollback. The other two exited with `panic: need non-empty snapshot`.

## Cause
[Exclusions](bug-store-forced-start-return.md) named only the absent members. That disk also held entries that were given up, and answered each append with a commit index beyond the leader's log.

## Options
| Option | Verdict |
| --- | --- |
| Exclude every member's earlier logs after the first commit | With the absent member still away, one harmless rollback would lose the majority of the disks |
| Exclude the logs that pass the forced start's last entry | Exact, but needs a new saved format and peer message. Not tried |
| A member that has rejoined as a voter extends its own exclusion to all members | **Chosen** |

More than a majority then has logs of the new history, so any one disk may count as empty. The member saves the exclusions and sends them to the others before it is ready.

## Cost and what stays open
A harmless image from before the forced start is now erased too. Until an absent member has rejoined, the image is still accepted,
as `TestKnownIssueImageOfForcedMemberStartsBeforeAbsentMemberHasRejoined` shows.

## Test
`TestImageOfForcedMemberIsExcludedAfterAbsentMemberHasRejoined`.
