# A drain reported a completion that had not happened

Found by the independent testers of operations and of field conditions.

`room_count` counted owner records, which change before the clients switch. Killing the node at 0 lost about 50 packets per room at a round trip of 120 ms. A draining node now
publishes how many rooms it owns or still forwards, and the API reports the larger number. Publishing only the rooms that have moved would leave a gap until the next write.
A drain is reported complete up to 3 s later.

With two nodes of one name, the API kept the last record and drained that node. It now lists one node per name and URL, refuses an ambiguous name with 409, and accepts an incarnation.
Refusing to start the second node would also stop the replacement of a machine that hangs.

Tests: `TestDrainingNodePublishesARoomUntilItStopsForwarding` and `TestNodesWithOneNameAreListedAndAddressedByIncarnation`.
