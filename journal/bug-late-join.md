# An abandoned join arrived late and ended the next session

**Found by** the independent testers of the core, the Go SDK and the recorded histories.

**Symptom.** A 2 s outage began as a join's `hello` was written. The join timed out, the application joined again, and that session ended with `session_replaced` a second later,
for 30 of 30 clients. A participant without a client stayed in the room.

**Cause.** The kernel retransmits the data of a closed socket, and any unknown secret replaced the identity. The resume that undoes a canceled join had overtaken it, and left no trace.

| Option | Problem |
| --- | --- |
| Reset the socket | A browser cannot, and a proxy may already have the bytes |
| Commit a refusal for the canceled secret | A resume has no token, so anyone could cause commits. A page reload sends no resume |
| Order joins by the client's clock | Two devices of one user disagree |
| Ping the connection before a replacement | The SDKs keep a canceled join's connection open for its reply |
| Order by the time at which the node accepted the connection | Chosen |

**Fix.** A client sends its `hello` only after the upgrade, so an abandoned join's connection is older than any session that its user started afterward. A join that would replace a session
that the owner learned of after that upgrade gets `retry`. Only a live client repeats it. Both times are on one node's monotonic clock, and no SDK changes.

Without a later session, the late join created a participant that expired after 33 s. A node now remembers a canceling resume for at least 10 s, and the owner removes the join from its queue.
A join that was held while its room was deleted gets `retry` too. It recreated a force-deleted room, whose client then got `invalid_message`.

**Remaining.** If the room does not exist and the resume reaches another node than the join, that participant still appears until it expires.

**Cost.** One more dial for the second of two simultaneous joins of one identity, and for a reload that waits at a node without a replica while it takes the room.

**Tests.** `joinorder_test.go`, `canceledjoins_test.go`, `TestJoinOnAnOlderConnectionDoesNotReplaceTheSession`, and the simulator's fault `delayed join`.
