# Bans stayed unconfirmed after a rollback, although every node was ready

Found while retesting the store with the independent tester's case of a node that is paused during a rollback, in 3 of 4 runs. The other two nodes had restarted. After the loss, most bans returned 503 `unconfirmed`, and named the node that had detected it.

## Cause
A node passes [the nodes that it knew](confirmation-after-store-loss.md) to its next incarnation. A watch compares the generation only every 150 ms, so it can first deliver the new incarnation of the node that
detected the loss. That one then counted as a node of the lost store, and only another incarnation at its URL could end that.

## Fix
A former node is forgotten once any incarnation at its URL has renewed its lease after this node's first renewal. Every renewal compares the generation, so that incarnation belongs to the new one. A restored lease has an earlier revision.

## Cost
None.

## Test
`TestNodeThatRenewsInTheNewStoreIsNoFormerNode`.
