# A distant client caused one useless move

**Found by** an independent tester, in 1 of 16 rooms at a round trip of 1.5 s, after the [previous fix](distant-client-without-media-moves-room.md). We reproduced it on real processes, and found two causes.

**Symptom.** Of 32 rooms with one client at 1.5 s, two moved while that client joined. Three moved 6.5 s after its media was blocked at every node. No move gave it anything.

**Causes.** At that round trip, the `welcome` can arrive just after the 1.5 s for which a client first waits. The client dials again, and another node can have its `hello` first. The delay of four round trips applied only after 4 s without packets.
After the block, the client needs 4 s to notice that its standby's media path is silent, and its report travels later still. The owner moved the room 5 s after the last packet, for a link that was still reported as ready.

**Fix.** The four round trips also apply to a client that has closed its connection before its first packet. A ready link counts as a gain only 1 s plus the client's round trip after the attempt has started.
Checking the standby's path more often would cost traffic in every room.

**Cost.** A useful move comes later in these two cases: after four round trips instead of 500 ms, and by one round trip if the link was already ready. The first changes nothing up to 125 ms.

**Tests.** `TestRoomDoesNotMoveWhileADistantClientRepeatsItsHello` and `TestRoomDoesNotMoveForAnOutdatedReportOfADistantClient`.
In four paired runs on a busy machine, at 1.5 and 1.8 s, 15 of 128 rooms moved after the block without the fix, and none with it. The move during a join showed in only one of six runs without the fix, so only its test covers it.
