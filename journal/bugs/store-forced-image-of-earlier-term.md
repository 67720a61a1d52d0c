# An image that ended before the forced log was accepted, although it had diverged

Found by a review of [the exclusion of images](store-forced-member-image.md), and shown on the rule, not on processes.

The forced log ends with uncommitted entries of a deposed leader of term 2. The leader of term 3 has other entries of term 1 at those indexes, and commits them. An image that is taken while its member receives
over 1 MB of them ends in term 1, below the forced log. Raft never overwrites its committed entries, so the member would keep a database of the abandoned history.

## Cause
Only a log that passed the forced log's last entry was excluded. Raft's order of last entries does not imply that one log is a prefix of the other.

## Fix
An image is also excluded if its log ends in an earlier term than the forced log, and its saved term lies between that and the fence term.

- A log that ends in the same term, and not later, is a prefix of the forced log.
- A member that has seen no later term has only committed entries that the forced log's last leader had, and that log has those.
- The rule applies once the new history has an entry. Every forced member has then saved a vote above the fence term, so no current disk is excluded.

Saving the term of every index with the exclusions would be exact, but a compacted log no longer has them.

## Cost and limits
A harmless image of a lagging member that has seen a later election counts as an empty disk too. An image that is in use at the forced start itself is not checked; the manual says that such a start can lose changes.

## Test
`TestForcedStartExcludesTheImageThatFollowedALaterLeader`.
