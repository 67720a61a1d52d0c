# A client that no node can serve keeps moving its room

**Since then** the [relay](../decisions/relay.md) has replaced those moves.

**Found by** a rerun of the case of the [move loop](move-loop.md), which once counted four moves instead of three. Two more runs counted three.

**Symptom.** A client's path drops packets above 1,280 bytes at every node. Its room moves three times, and again once its absent sessions have expired. Changes and expiry keep working.

**Cause.** The small heartbeats of a held `hello` arrive, and no `welcome` does. The client thus always waits at a node other than the owner. The rate limit allows a move every 15 s.
The case stops counting at the expiry, which is also when the fourth move becomes due.

| Option | Problem |
| --- | --- |
| Ignore a client that answers no `welcome` | It stays cut off if only this node's path is at fault |
| Ignore it for a minute after three moves | The count then restarts, so the rate is about the same |

Neither was built. [An MTU of 1,280 on the hosts](../../docs/deployment.md#paths-with-a-small-mtu) removes the trigger.

**Test.** `TestKnownIssueClientThatReceivesNoWelcomeKeepsMovingItsRoom`.
