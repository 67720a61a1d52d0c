# A node trusted the version of its renewal counter, which has no checksum

A lead of the independent tester of the store. A node read [the counter's version](sweep-hides-rollback.md) from one member, and required it in its next renewal. With a version that is too high,
only that member would apply the renewals. Its revision would run ahead, and so would the epochs of the claims that it answers.

## What showed
Nothing on a running member: 5 runs with about 500 inverted bits each lost none of 3,204 bans. The guess that a put copies the previous record's version was wrong; etcd takes it from its index in memory.
By reading, the damage reaches a node only after that index is rebuilt, as from a snapshot, and before the next comparison.

## Fix
The renewal compares the counter's `mod_revision` with the revision of the last renewal, as it does the lease's. That threshold comes from no record, and members detect a damaged `mod_revision`.

## Cost
Each renewal has one read less. A wrong revision from a diverged member now fails the check after the lease is removed too, and not only before.

## Tests
`TestRenewalDoesNotDependOnTheVersionOfItsCounter`. `TestRemovedNodeDistinguishesARollbackFromARestart` still covers the rollback.
