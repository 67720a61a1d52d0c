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

**Cost.** A dial that needs 2.5 to 3 s succeeds only as the oldest one. A standby dial that is lost in an outage waits for the kernel's next SYN, or 12 s.
Later in a search, a stalled node can still block a browser's other dials through the same proxy for up to 12 s.

**Tests.** `TestResumeWithHighRoundTripTime`, `TestStandbyLinkWithHighRoundTripTime`, and web/test/unit/latency.test.js and sockets.test.js.
