# A client with a round trip over 1 s could never reconnect

**Found by** the independent tester of situations from public bug reports.

**Symptom.** A student's round-trip time rose to 1.1 s, with which the call still worked. After a rolling restart the student stayed
`reconnecting`, and the session expired.

**Cause.** Both SDKs canceled every dial after 3 s. TCP, TLS and the upgrade take three round trips.

**Options.** A longer timeout for every dial multiplies the open sockets, because a node is redialed every 500 ms. A timeout that doubles
after each expiry spends part of the resume window on dials that cannot finish. The SDKs have no current round-trip time after a change of network.

**Fix.** The oldest pending dial of each URL gets 12 s, and later ones 2.5 s. A URL still has at most six open dials. The dial of a standby is
the only one of its URL, so it gets 12 s too. A browser runs one WebSocket handshake per address at a time, so a long dial from an outage
could block the next. The browser SDK closes such a handshake when its HTTP probe shows that the node responds much faster.
The tester of this fix showed that one stalled node behind a shared proxy still delayed a join by 12 s, so in a browser the first dials of a search keep their 3 s.

**Cost.** A dial that needs 2.5 to 3 s succeeds only as the oldest one.

**Tests.** `TestResumeWithHighRoundTripTime`, `TestStandbyLinkWithHighRoundTripTime`, and web/test/unit/latency.test.js and sockets.test.js.

## Stalled dials lasted longer after this fix

**Found by** the tester of this fix.

**Symptoms.** Behind HAProxy with round robin and one stopped node of three, Chromium joined in 5.1 to 6.3 s, and in 3.1 to 4.2 s with the SDK of a57428b (12 joins each).
Both SDKs repeated a stalled dial of the standby only after 12 s.

**Causes.** The guess was the 12 s timeout, but a log of every request showed that each stalled handshake was closed after 2.5 s. Each closure then caused one more probe.
Two probes and a handshake make three requests, so the balancer gave five handshakes in a row to the same node. The release has the same resonance with two nodes: 3.1 to 6.2 s.
The standby had no second dial while one was pending.

**Options.** A random delay only makes the resonance unlikely. A shorter timeout for handshakes would fail those at an overloaded node.

**Fix.** While a handshake is pending, the browser reuses a successful probe for 5 s, so its handshakes are consecutive requests. A probe also closes the stalled handshakes of other URLs
with its host. Both SDKs dial the standby again after 2.5 s, beside the first dial.

**Result.** The joins took 2.6 s with three nodes and 3.2 s with two (12 each).

**Cost.** A standby can have two open dials. Nodes with different host names at one proxy address needed [another fix](shared-proxy-address.md).

**Tests.** `TestStalledStandbyDialIsRepeated` and web/test/unit/stalled-node.test.js.
