# An upgrade was finalized beside an isolated old node

Found by the independent tester of operations.

A node that reads only format 1 was cut off for 7 to 15 s. `upgrade finalize` succeeded meanwhile. The node then took the new identity for a lost store, and ended its sessions with `store_lost`.

Finalization ignored swept nodes, and a test even required that. It now counts every record. Such a node has no quorum and forwards unconditionally, so no sweep deletes its record
for 27 hours, unless a node takes its URL. The cost: after an old node has crashed for good, the operator runs `rsfu node remove` before finalizing.
A node of an earlier release deletes a record when it sweeps it, so a node that was cut off before the last other one was upgraded can still be missed.

Test: `TestSweptNodeOfThePreviousReleasePreventsFinalizationUntilItIsRemoved`.
