# Old tokens admitted banned users after a lost store, and a short rollback went unnoticed

Both were recorded in the manual as limits, and raised again by a review.

Lost bans cannot be restored, so a node now refuses every token from before the second in which the new generation started. The cost: everyone needs a new token after a loss,
and a backend whose clock is slow waits for that difference.
The first fix marked the loss in the generation record. Its tester showed that a restarted node, which knows of no loss, often writes that record. A surviving node now writes a separate key, which every renewal reads.

A node looked only at the store's revision, which the writes of other nodes raise again. Its renewal now also requires that its own lease is not older than its last
confirmed renewal. A missing lease is not evidence, because a sweep removes it after any long pause.

If no node survives the loss, the new store looks like a first installation. [That case](loss-without-a-survivor.md) is partly open.

Tests: `TestLostStoreIsReportedUntilTheBackendAcceptsIt` and `TestRenewalDetectsARollbackThatOtherWritesHaveHidden`.
