# A relocation does not verify media with the previous release

**Since then** the [relay](../decisions/relay.md) has replaced that move.

**Found by** the independent tester of the [relocation fixes](relocation-releases-standby.md).

**Symptom.** Three clients of the previous release reached every node by signaling, but only the owner by media. One student lost its route to the owner, the room moved, and nobody had media for the 57 s observed (2 of 2).
Separately, a room did not move for a current client's media while its owner was the only upgraded node (4 of 4).

**Cause.** Only a link verifies a media path. An SDK of the previous release makes none, so `hasReachedTarget` accepts its `hello`, and `hasClientWithoutMedia` ignores it at the new owner. A node of the previous release accepts no link.

| Option | Problem |
| --- | --- |
| Never move a room that has such a client | Strands the student in the usual case, where the class's media does reach the target |
| Move, or move back, without verification | Each guess is a cold resume for the whole class, and can repeat without end |

Neither was implemented. Upgrading the SDKs and the nodes removes both limits.

**Tests.** `TestKnownIssueRelocationIgnoresTheMediaOfAClientWithoutLinks` and `TestKnownIssueRoomDoesNotMoveForMediaIfNoNodeAcceptsAFeed`.
