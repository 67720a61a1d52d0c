# A node of a57428b executes late requests

**Found by** the independent testers of the admin API and of the recorded histories. It ended when that release could no longer share a cluster with the current one.

**Symptom.** While such a node runs, it accepts an outdated precondition as a room's owner, executes a request with `Rsfu-Precondition: 0` or with a key that has got a 404, and admits a join that another node has canceled.

**Cause.** That release reads neither the header, a command's revision, the store's receipts nor the cancellations in node records.

**Options.** A request that reaches the old node directly, for a room that it runs, passes no newer code, so no change can refuse it. An upgraded node could refuse every write with a precondition while an old node runs,
but `rsfu room` and `rsfu node drain` would then fail during the very upgrade that ends the problem. Checking the log before calling an old owner would only shorten the window.

**Test.** `TestKnownIssueNodeOfThePreviousReleaseExecutesLateRequests` runs that release.
