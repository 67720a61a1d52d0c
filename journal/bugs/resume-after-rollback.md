# A client resumed into another history

**Found by** the independent tester of the store.

**Symptom.** A student muted and lost its network. The store's disks were rolled back, and the node logged `store lost`. The student then resumed without an error.
Its roster showed it muted while the room had it unmuted. If the room had moved after the copy, it was still `reconnecting` after 75 s.

**Cause.** A rollback started a new generation but kept the store's id, from which a welcome's `store_id` is derived.

**Options.** Adding the generation to `store_id` would make nodes of two releases refuse each other's sessions. Ending the sessions that joined before the
generation would compare clocks.

**Fix.** The transaction that starts a generation after a loss also writes a new store id, with the same format. Nodes of the previous release read it from the same record.
The client gets `other_store`, and ends with `store_lost` after 30 s.

**Remaining.** If a node of the previous release starts the generation, the id stays. The independent tester of this fix saw 3 of 12 such clients resume into the other history.
Changing only the id would split the cluster, because nodes read it once per generation. Commit 395021c started a second generation instead, and was reverted.
Its independent tester showed that a node which returned late ended 4 of 4 sessions of the new history, and that bans then stayed `unconfirmed` in 6 of 9 runs.
`TestKnownIssueRollbackThatThePreviousReleaseDetectsKeepsTheStoreID` shows it.

**Why no fix keeps the sessions.** A node of the previous release accepts a resume by the id that it read when it adopted the generation. After it has started the generation itself, with the old id,
a client can resume through it into a room that it owns before any upgraded node has run at all. Afterward, the only write that makes it read the id again is another generation, which ends all its sessions.
Upgraded nodes could refuse such resumes only by using another id than the old nodes, and then sessions of the new history could not move between the releases. The issue ends with the upgrade of the last node.

**Test.** `TestRollbackChangesTheStoreIDAndKeepsTheFormat`.
