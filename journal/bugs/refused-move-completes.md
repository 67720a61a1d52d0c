# A room moved although both copies of the move got `no_target`

**Found by** the developer of the [related fix](success-then-not-found.md), from the code. It was later reproduced on real processes, by delaying the owner's reply to one copy while the target was undrained.

**Symptom.** Two requests with one idempotency key both got 409, and the room moved.

**Cause.** The owner refused one copy and accepted the other. The refusal became the key's result before the move ended.

**Fix.** A move carries its receipt's id, and an owner that has answered `no_target` for an id repeats that answer. Another owner would not know that, so a claim before the refusal is saved causes another attempt.
`ambiguous_node` had the same race. Only the first request with a key can now get it.
Saving a provisional refusal and then fencing the other copies would need a third receipt for each key, and a second call to the owner.

**Cost.** One optional field, which the previous release neither sends nor reads, and up to 1,000 ids in a running room.

**Two earlier versions.** In the first, the receipt's condition also failed for a commit, so it starved: with about 200 changes a second, `no_target` took 0.6 to 12.5 s on a busy machine.
The second read the owner again after a failed condition, and saved the refusal without one. A claim between those two steps left the old symptom, which only a unit test showed.
The condition now compares only the owner record (`IgnoresLog`).

**Tests.** `TestMoveStaysRefusedUnderItsReceiptID`, `TestMovesWithOneKeyShareTheirReceiptID`, `TestRefusalOfAMoveIsNotSavedAfterAClaim`, `TestRefusalOfABusyRoomsMoveIsNotSavedAfterAClaim`, `TestMoveOfABusyRoomIsRefusedInOneAttempt` and `TestOnlyTheFirstMoveWithAKeyIsRefusedAsAmbiguous`.
