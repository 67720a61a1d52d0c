# An abandoned peer call undid a later admin command

Found by the independent testers of the admin API and of the recorded histories.

## Symptom
After 8 to 33 s of dropped packets between two nodes, an unban that had failed lifted a later, confirmed ban. Grants and drains were undone likewise.
After a pause of its target, a move that had returned `no_target` took place.

## Cause
The caller's timeout closes its socket, but the kernel keeps retransmitting, and a paused process reads its queue. The receiver executed a command of any age.
An undrain of a node that was not draining, and a move to the current owner, sent nothing that could have superseded it. A canceled move did not revoke its `Handover`.

## Options
1. **Reset the socket.** It does not reach a request in a proxy or in a paused process.
2. **A deadline in the command.** It compares two clocks, and orders nothing within the deadline.
3. **The store revision that the attempt has read.** Built. It orders attempts from all nodes, and the receiver converts it into an age with its own lease renewals.

## Fix
The agent refuses an attempt whose revision is over 5 s old, precedes the room's epoch, or is not above that of a conflicting command. The sender repeats it with a new
revision if it is still waiting. Drains and moves are always sent. A move that has asked its target to claim fails only after the owner has claimed the room again, so the
store's fence refuses the late claim.

A backend's request can queue at a paused node too, and has no revision. A node therefore answers writes with `retry` for 1 s after a pause of 2 s.

The tester of this fix found that a node which had been cut off repeated an abandoned drain with a fresh revision. Drains are now also ordered by the revision of their first attempt,
which the store keeps under the idempotency key. A move stops once another request with its key has been answered.

Feeds and exchanges were already ordered by epoch and index. A late probe or waiting report can only extend a resume window.

## Cost
A move to the current owner and an undrain of a running node need that node to answer. A failed move starts a new epoch, in which an SDK of the previous release reconnects once. Concurrent commands about one identity can
take one more attempt, 100 ms. Commands that pass through a node of the previous release are not ordered. A request that is delayed between the backend and the node
looks new, and only its idempotency key protects it.

## Tests
`internal/cluster/command_test.go`, and `writes_test.go` and `pause_test.go` in `internal/server/admin`.

## A request that is delayed before the node
Found by the independent tester of these fixes: `rsfu node drain` timed out behind a proxy, the operator restarted the node, and the request then drained the new process.
An abandoned `room unban`, `move`, `force-delete`, `node undrain` or `node remove` undid later changes likewise.

1. **Let the command line send a key.** The first guess. A key orders only the repetitions of a request that has arrived, and this one is the first to arrive.
2. **A deadline on the sender's clock.** An interrupted command returns before its deadline.
3. **Record every write in the store.** It adds a write to each moderation, and still cannot tell when a request was sent.
4. **The sender fetches the revision.** Built. The node answers `Rsfu-Precondition: 0` with a revision, and uses the value in the repetition as that of the attempt, so the
   agent's rules above apply unchanged. Retries move to the sender, because a node cannot know that anyone still waits. A node of the previous release executes the first
   request, so no version check is needed. A forced deletion reaches no agent, and compares a checksum of the room's instance and its limits on tokens.

**No fix exists for a request without the header.** In one run a backend sends an unban, abandons it and sends a ban, and a proxy delivers the unban last. In another it sends the
ban and then the unban. Every node receives the same bytes at the same times, and the second run must end unbanned. Such a request now [gets its precondition in a redirect](../decisions/plain-admin-writes.md).

A late `upgrade finalize` is not ordered: no command is its opposite, and it fails while an old node runs.

**Cost.** A write of the command line takes one more round trip and store read, and one more attempt (100 ms) if it opens a room. It fails if an attempt needs over 5 s to reach the owner,
or if a conflicting command arrives during every round trip for 15 s.

**Tests.** `tests/admin/late_test.go` and `internal/server/admin/precondition_test.go`.

**A regression of the first version,** found by its author. A ban opens an absent room, and then needs a precondition from after that claim. The owner deleted the empty room after 1 s, so over a slow link every repetition
opened it again. A room that had no owner now waits 5 s for its first commit. `TestBanOverASlowLinkOpensTheRoom` shows it.

**Two more,** found by the independent tester of this fix at a round trip of 150 ms. A forced deletion never succeeded in a room with 20 commits a second, because its checksum covered the log's positions.
And ten mutes a second superseded every attempt of a ban or a close. The checksum now covers only what limits tokens, and a mute supersedes only mutes. That let [a late close forget a mute](late-close-forgets-mute.md)
and [a late deletion end the next lesson](late-forced-deletion.md), and [a reservation](starved-admin-write.md) has replaced it.
