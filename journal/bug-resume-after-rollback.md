# A client resumed into another history

**Found by** the independent tester of the store.

**Symptom.** A student muted and lost its network. The store's disks were rolled back, and the node logged `store lost`. The student then resumed without an error.
Its roster showed it muted while the room had it unmuted. If the room had moved after the copy, it was still `reconnecting` after 75 s.

**Cause.** A rollback started a new generation but kept the store's id, from which a welcome's `store_id` is derived.

**Options.** Adding the generation to `store_id` would make nodes of two releases refuse each other's sessions. Ending the sessions that joined before the
generation would compare clocks.

**Fix.** The transaction that starts a generation after a loss also writes a new store id, with the same format. Nodes of the previous release read it from the same record.
The client gets `other_store`, and ends with `store_lost` after 30 s.

**Beside the previous release.** If one of its nodes started the generation, the id stayed. The independent tester of this fix saw 3 of 12 such clients resume into the other history.
A node that finds the lost id in a later generation now starts one more. Changing only the id would split the cluster, because nodes read it once per generation.

The cost is a second loss for the nodes that had adopted the first generation: sessions that joined between the two end, and the backend can get a second `store.lost`.
A node that learns of the loss over 2 minutes late keeps the id, because the restored sessions are gone by then under the default resume window. If no node of this release sees the loss, the behavior is that of the previous one.

**Tests.** `TestRollbackChangesTheStoreIDAndKeepsTheFormat` and `TestRollbackThatThePreviousReleaseDetectsChangesTheStoreID`.
