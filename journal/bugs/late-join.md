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

If the room did not exist, the resume could reach another node than the join. Sending it to the node that placement chooses fails, because that choice depends on loads, suspects and the token.
Calling every node would let anyone multiply requests. The node now publishes the cancellation in its record, which it writes at most once a second, and answers only once the store has it.
Any claim of the room then follows that record, and a join waits until the watch has reached the claim. If the watch lags by 600 ms, a join passes only if it is under 1.5 s old, which is how long the SDKs wait for its reply.
Refusing all of them would have kept slow clients from creating a room on that node.

**Cost.** One more dial for the second of two simultaneous joins of one identity, and for a reload that waits at a node without a replica while it takes the room.
The cancellation for a room without an owner takes a store write, and up to 1 s. Above 64 in 10 s on one node, it waits or gets `retry`.
The first version allowed 256 whole hashes, with which anyone could have made every node broadcast 40 kB a second.

**Tests.** `joinorder_test.go`, `canceledjoins_test.go`, `TestCanceledFirstJoinIsRefusedAtAnotherNode`, `TestJoinOnAnOlderConnectionDoesNotReplaceTheSession`, and the simulator's fault `delayed join`.
