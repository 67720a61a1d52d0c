# `store.lost` was not repeated once the node that saw the loss stopped

**Found by** the independent tester of operations.

**Symptom.** Two nodes restarted on a new store. The third detected the loss, got 503 for its first `store.lost`, and was stopped. No attempt followed in 70 s.

**Cause.** `ReportLoss` returned for good on a node that found no loss at its start. A node that creates the new store always starts before the survivor records the loss.

**Options.** Waiting until a renewal reads the `loss` key needs no request, but a survivor of the previous release writes only `loss-report`.

**Fix.** A node without a known loss keeps reading `loss-report`. It takes part once that key or `loss` belongs to this generation, which also covers a survivor that stops before its first attempt.

**Cost.** One read every 20 s for each node that has a webhook URL.

**Test.** `TestNodeThatCreatedTheNewStoreReportsTheLossAfterTheSurvivorStops`. In the tester's case the second attempt is now made and accepted.
