# An image of a forced member crashed both intact members

Found by the independent tester of the store's fixes. A member was forced on an old image, which gave up 2,000 entries, and the absent member rejoined.
All three then restarted, the first on the disk that it had before its rollback. The other two exited with `panic: need non-empty snapshot`.

## Cause
[Exclusions](store-forced-start-return.md) named only the absent members. That disk also held entries that were given up, and answered each append with a commit index beyond the leader's log.

## Options
| Option | Verdict |
| --- | --- |
| Exclude every member's earlier logs after the first commit | With the absent member still away, one harmless rollback would lose the majority of the disks |
| Exclude the logs that pass the forced start's last entry | **Added later**, for the time before an absent member has rejoined |
| A member that has rejoined as a voter extends its own exclusion to all members | **Chosen** |

More than a majority then has logs of the new history, so any one disk may count as empty. The member saves the exclusions and sends them to the others before it is ready.

## Before an absent member has rejoined
The first fix left this time open. The guess that closing it needs a new format was wrong: the forced start saves its last entry as one more key of the exclusions, which members already
save and copy before any link opens. A log that passes that entry and ends before the fence term counts as empty.

The rule applies only once some log has an entry of the new history. Every forced member has each committed one, and a restart needs the answer of another forced member, so none is missed.
Without that condition, forcing a start beside a leader that was only cut off would exclude its follower, whose log still grows, and so lose a majority of the disks.
For the same reason, a member that has opened a link is not checked again.

## Cost and limits
Before an absent member has rejoined, the store waits beside such an image, as it does beside an emptied forced member. Afterward a harmless image is erased too.

An image that [ends in an earlier term than the forced log](store-forced-image-of-earlier-term.md) needed one more rule.

## Tests
`TestImageOfForcedMemberIsExcludedAfterAbsentMemberHasRejoined`, `TestImageOfForcedMemberIsExcludedBeforeAbsentMemberHasRejoined` and `TestForcedStartExcludesOnlyTheImagesWithAbandonedEntries`.
