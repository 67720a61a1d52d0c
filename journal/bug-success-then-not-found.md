# One idempotency key got 200 and then 404

**Found by** the independent tester of the recorded histories.

**Symptom.** Two copies of one close reached two nodes within 8 ms of the room's creation. One got 200, the other 404, and every repetition 404: in 244 of 900 rooms.

**Cause.** The 404 was saved without a condition, after the other copy had already found no receipt. It then hid the result in the room's log.

**Fix.** The store saves the 404 only if the room has not been claimed since it was read as absent. Otherwise the node makes another attempt. Reading the room again after the write would not do, because the receipt is visible by then.

A move had the same race, and returned its own `no_target` although another copy had saved a success. It now returns the saved result. A drain repeats its attempt if another copy has found the node since its own read.

**Cost.** Two more comparisons in the receipt's transaction.

**Open.** A move that one copy has sent can complete after a concurrent copy has saved `no_target`, and both then return that. `TestKnownIssueMoveCompletesAfterAConcurrentCopyIsRefused` shows it.
The owner refuses a second move of a moving room with `retry`, so the target must become available between the two calls. No fix was tried.

**Tests.** `TestRefusalDoesNotFollowTheSuccessOfAnotherRequestWithItsKey`, `TestMoveOfARoomThatOpensBeforeItsRefusalIsSavedIsExecuted`, and `receipt conditions` in the store's contract.
