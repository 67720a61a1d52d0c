# A stalled node blocked the other host names of its proxy

**Found by** the developer who [shortened stalled dials](dial-timeout.md#stalled-dials-lasted-longer-after-this-fix), from the code.

**Symptom.** Three nodes had their own host names at one proxy address, and one of them stalled. After an outage of 6 s, Chromium resumed in 7.0 to 7.1 s, and after one of 9 s in 4.0 to 4.1 s (3 pages each). A model of the browser showed up to 12 s.

**Cause.** A browser runs one WebSocket handshake per address at a time. The SDK closed a stalled one only for a responsive node with the same host name, because a page cannot see addresses.

**Options.** Closing every slow handshake when any node responds would keep a client from a distant owner. The first attempt waited for a handshake of the responsive node to stall too,
but the state machine cancels each of those just before it counts as stalled.

**Fix.** If a node answers its HTTP probe while its own handshake has waited for half of the timeout, the SDK closes the stalled handshakes of all hosts.
The same resumes took 0.3 to 1.2 s, and at most 2.4 s after outages of 6 to 17 s.

**Cost.** A handshake of over 2.5 s with a distant node is also closed while a near node answers HTTP requests but not upgrades.

**Tests.** The last ones of web/test/unit/stalled-node.test.js and sockets.test.js.
