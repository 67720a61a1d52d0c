# A drained node took rooms again after a lost store

Found by the independent tester of operations. The process continues as a new incarnation, and the drain belonged to the old one. The new one now starts with it.

Test: `TestDrainOutlastsALostStore`.
