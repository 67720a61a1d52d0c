# Moderation was unconfirmed after a scale-in, or after two host losses in turn

Found by three independent testers: of the admin API, of operations and of the recorded histories.

With three healthy nodes left of five, a mute got 503 `unconfirmed` for 10 minutes.

The scale-in was already fixed when sweeps began to mark a record: a deleted record now means a clean exit. In the other case the second lost node had lowered its quorum to 2
because the first was swept, and the owner still counted the first as its voter.

Keeping swept nodes in the quorum would also work, but stops media on more nodes in a store outage. Instead each record has the last sweep that its node has seen, written together with
its quorum, and a node that was swept by then does not count as its voter. It costs one write of each node's record per sweep.

Test: `TestTwoLossesInTurnAreNoQuorum`.
