# A room does not move for media while its owner can feed no node

**Since then** the [relay](../decisions/relay.md) now serves such a client if any node can call the owner.

**Found by** the independent tester of the recorded histories. [The same limit](move-takes-media-from-previous-sdk.md) was known for an owner that is the only upgraded node.

**Symptom.** The owner has the store, but no route to its peers. One client's media does not reach it. The room did not move in 60 s (3 of 3 runs).

**Cause.** Only a link verifies a media path, and a link needs a feed. A move without that check would be a cold resume for the whole class, to a node that may be no better, and could repeat without end. It was not built.

**Test.** `TestKnownIssueRoomDoesNotMoveForMediaIfNoNodeAcceptsAFeed`.
