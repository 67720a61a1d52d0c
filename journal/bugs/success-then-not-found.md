# One idempotency key got 200 and then 404

**Found by** the independent tester of the recorded histories.

**Symptom.** Two copies of one close reached two nodes within 8 ms of the room's creation. One got 200, the other 404, and every repetition 404: in 244 of 900 rooms.

**Cause.** The 404 was saved without a condition, after the other copy had already found no receipt. It then hid the result in the room's log.

**Fix.** The store saves the 404 only if the room has not been claimed since it was read as absent. Otherwise the node makes another attempt. Reading the room again after the write would not do, because the receipt is visible by then.

A move had the same race, and returned its own `no_target` although another copy had saved a success. It now returns the saved result. A drain repeats its attempt if another copy has found the node since its own read.

**Cost.** Two more comparisons in the receipt's transaction.

**Related.** A move could also [complete after another copy had saved `no_target`](refused-move-completes.md).

**Tests.** `TestRefusalDoesNotFollowTheSuccessOfAnotherRequestWithItsKey`, `TestMoveOfARoomThatOpensBeforeItsRefusalIsSavedIsExecuted`, and `receipt conditions` in the store's contract.
