# A client that reaches only nodes that cannot take its room has no media

**Since then** the [relay](../decisions/relay.md) now serves such a client.

**Recorded with** the [fixes for standbys in a store outage](standby-in-store-outage.md), which the independent tester of the core prompted.

**Symptom.** A client reaches only nodes that are drained or lack the store. It keeps its session, and has no media until it reaches another node.

**Cause.** Publishers send to one replica, and such a node cannot become that replica's owner.

| Option | Problem |
| --- | --- |
| The node relays the client's media | Nodes exchange no media, so this is a new data path |
| A drained node takes the room | An operator may stop that node once it has reported its drain as complete |

Neither was built.

**Test.** `TestKnownIssueNodeWithoutTheStoreGivesItsOnlyClientNoMedia`.
