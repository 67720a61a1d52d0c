# A close kept a banned student's mutes and withdrawn grants

Found by the independent testers of the admin API and of the recorded histories. After a mute, a withdrawal, a ban, a close and an unban, a new token still could not publish.

Applying a closure kept the whole restriction of a banned identity. It now keeps only the ban and its expiry.

Appending the reduced restrictions as records would make a node of the previous release replay the same state, but 1,200 of them do not fit the largest commit.
Such a node therefore keeps its old behavior for a closure that no snapshot covers yet.

Test: `TestClosureKeepsOnlyTheBanOfABannedIdentity`.
