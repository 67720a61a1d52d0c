# A forced deletion and a move ignored their idempotency key

Found by the independent tester of the admin API. A repeated forced deletion erased the reopened room and its ban. A repeated move without a target moved the room again.

Keys were stored in the room's log, in which a move writes nothing and which a forced deletion erases. The command line did not send the key either.

Refusing a key would leave a backend no safe retry. The store now keeps the last 2,000 receipts outside the logs. A deletion writes its receipt in its own transaction.
A move first records the owner that the room is to leave, so that a repetition after a crash continues the same move, and then its result.
The tester of this fix found that such a repetition still sent the command to the new owner, which moved the room on. It now returns at once.

The cost: a forced deletion with a key needs space in the store, so omit the key when the store is full. A node of the previous release still ignores the key.

Tests: `internal/server/admin/receipts_test.go`, and `receipts` in the store's contract.

## A refused request took effect later, and one key served two commands
Both were leads of the tester of this fix. A move got 409 `no_target`, and a repetition with its key moved the room once the target was back. The same held for every 404, and that was worse:
a backend repeated a close until it was answered with 404, and the delayed original then closed the next lesson. Only successes had a receipt. A 404, `no_target` and `ambiguous_node` now get one before
they are returned, and each attempt of a moderation reads its key's receipt.

A ban's key was accepted for a forced deletion, because the room's log and the store's receipts were never compared. A move and a forced deletion now read the log's keys.

The cost: a moderation with a key takes one more store read, and its 404 a write, which counts toward the 1,000 keys. Two different commands that use one key at the same instant can still both succeed.

Tests: `TestRefusedRequestStaysRefusedUnderItsKey` and `TestKeyOfAModerationIsRefusedForOtherCommandsAndTheReverse`.

## A forced deletion without a key ran twice
A lead of the independent tester of the recorded histories, who also showed the forgotten 404 above on a cluster. If the store's reply was lost, the node repeated the deletion, and erased a room that had reopened meanwhile.
The node now generates a receipt. A full store refuses any write, so there the deletion omits it, and [recognizes the reopened room instead](repeated-deletion-in-full-store.md).

Tests: `TestForcedDeletionWithoutAKeyIsNotRepeatedAfterALostReply` and `TestForcedDeletionOmitsAnOptionalReceiptInAFullStore`.
