# A room could not be moved to a node of the previous release

Found by the independent tester of operations. The move failed with `retry` after 15 s on a healthy cluster.

It waited for every client to link to the target, which has no replicas. An operator's move to such a node now proceeds as a drain does, and its clients reconnect. Rebalancing skips it.

Test: `TestMoveToThePreviousReleaseWaitsForNoLink`.
