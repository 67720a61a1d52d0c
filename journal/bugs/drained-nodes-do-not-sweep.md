# No lost node was swept while every running node was drained

**Found by** a reader of the code.

**Symptom.** The lost nodes stayed listed, and `rsfu node remove` got 404.

**Cause.** One node sweeps each record, and it is chosen among those that can take rooms.

**Fix.** If there is none, every drained node sweeps. A sweep is conditional on the lapse, so several are harmless. Drained nodes still claim no orphans.

**Cost.** One redundant transaction for each drained node.

**Test.** `TestDrainedNodeSweepsOnlyIfEveryRunningNodeIsDrained`.
