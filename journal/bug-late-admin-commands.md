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
