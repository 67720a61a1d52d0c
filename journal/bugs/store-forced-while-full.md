# A forced start of a full store also forced later starts

**Found by** the independent tester of the operator's tools.

**Symptom.** After `force-start` in a full store, the member stayed `forced` as long as the alarm lasted. Another member that restarted then skipped its wait for the absent one.

**Cause.** The permission ended only after the write of `rsfu/forced-term`, which a full store refuses. Without that key, the leader also accepted the log of an absent member of a57428b, which ignores exclusions.

**Fix.** The permission ends with the first linearizable read, and the key is written once the alarm has cleared. The leader's verdict also uses its saved exclusions, so it does not depend on the key.

**Cost.** One more read in a forced start.

**Test.** `TestForcedStartOfAFullStoreCoversOneStart`.
