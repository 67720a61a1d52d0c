# A dead standby connection stayed ready after a network switch

The independent tester of the Go SDK kept the old network working for one second after a switch. The standby answered its ping over that network, so the client kept the connection, and later
reported it as ready for a move. With replicas, a silent connection closes after 10 s, which left that long for a move or a crash to find it dead.

A shorter timeout would only narrow that window. Both SDKs now dial the standby again after every hint, keep the old connection until the new one is welcomed, and report no `ready_url` before that.
A false hint costs one more WebSocket handshake, and no DTLS handshake. Two protocol traces had specified that the standby stays, and now expect the dial.

Tests: `TestStandbyConnectionFromBeforeANetworkChangeIsReplacedBeforeAMove`, and its counterpart in `web/test/unit/links.test.js`.
