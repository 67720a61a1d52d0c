# A crash undid the promotion of a ready store member

Found by the developer, in the rerun of [another case](store-forced-member-image.md). A member rejoined an idle store and became ready. All three members were killed,
and another one lost its disk. The two with data elected no leader.

## Cause
etcd's `WAL.Save` syncs a new commit index only together with an entry, a term or a vote. The promotion was the last entry, so after the crash nobody knew that it was committed.
The rejoined member was a learner again, and one of the two voters was empty. Nodes hide this, because they renew their leases ten times a second.

## Fix
A promoted member commits one more entry before it becomes ready, which costs each join one commit.

## Test
`TestPromotionOfReadyMemberSurvivesCrashOfIdleStore`.
