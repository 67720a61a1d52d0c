# A repeated drain drained the restarted node

**Found by** the independent tester of the repairs.

**Symptom.** An operator drained a node with an idempotency key and restarted it. A repetition with that key, or an abandoned request on a node whose network returned, drained the new process.

**Cause.** Only the node's memory ordered drains, and a restart empties it.

**Fix.** The key's receipt names the incarnation, and a drain of any other gets 409 `superseded`. A drain without a key still follows the name, unless it has a [precondition](late-admin-commands.md), as those of `rsfu node drain` do.

**Test.** `TestRepeatedDrainDoesNotDrainTheRestartedNode`.
