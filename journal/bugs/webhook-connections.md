# Dead connections stopped a node's webhooks

**Found by** the independent tester of the backend's interfaces.

**Symptom.** After the receiver's HTTP/2 connection went silent, no webhook of the node arrived for 989 s. After 40 s in which the receiver accepted TCP connections
and did not answer, none arrived in 600 s. Saved webhooks were then dropped at their limits.

**Cause.** A timeout resets only the HTTP/2 stream, so every retry used the dead connection. And net/http continues a dial after its request has ended, so 256 stalled
TLS handshakes held every slot of `MaxConnsPerHost`.

**Options.** HTTP/2 pings find a dead connection, but not a proxy that answers pings while its backend hangs. With HTTP/1.1, every timeout closes its connection.

**Fix.** The transport uses only HTTP/1.1, and the dial and the TLS handshake have 15 s each. net/http itself limits a proxy's `CONNECT` to a minute.

**Cost.** A node has at most 256 requests in flight to an HTTPS receiver too. A receiver must accept HTTP/1.1.

**Tests.** `TestConnectionOfAnUnansweredAttemptIsNotReused` and `TestStalledHandshakesReleaseTheirConnections`.

## The wait for a connection counted as the receiver's time
A lead of the tester of this fix. With over 256 busy rooms, a request waited inside net/http, under its timeout. A receiver that answered in 10 s then had 5 s, so
webhooks that it accepted counted as failed. Requests now wait before their timeout starts, and are signed after the wait.

The cost: with a receiver that never answers, each further 256 rooms delay an attempt by 15 s. `TestUnresponsiveReceiverIsLimitedInConnectionsAndTime` expected the waiting
requests to fail unsent, and now expects 15 s for each. `TestWaitForAConnectionDoesNotShortenTheTimeout` shows the bug.
