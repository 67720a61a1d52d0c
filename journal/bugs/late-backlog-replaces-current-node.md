# A stalled owner's backlog replaced the current node

**Found by** the load tool. `slow-node-300-10` with seed 701 lost one packet at one or two subscribers, in 2 of 6 runs on a busy machine.

**Symptom.** About 3.1 s after a takeover, a Go subscriber got 16 old audio packets from the previous owner, and then lacked one packet of the healthy owner.

**Cause.** It was not the [dropped backlog of a short stall](loss-on-lossless-links.md#store-outage), as we had guessed. A packet counted as late for only 3 s, because a browser's stopped RTP clock makes a return look the same.
The later backlog therefore became the current source, with new timestamps. The healthy owner's next packet then appeared to be 320 ms behind, and was dropped as a backlog.

**Options.** A longer limit for every source would drop the first packets of a Firefox publisher that returns.

**Fix.** If both nodes have one timestamp offset, the clock has not stopped. A packet whose timestamp lies between their streams then counts as late for a minute.

**A second cause.** A smaller copy of the scenario had failed in 3 of 8 runs, and still failed in 4 of 35. The stalled node's last packet had arrived 13 ms before the standby's first, whose timestamp was 320 ms later.
The splicer took that for another RTP clock, so the backlog lay beyond the standby's start. A stopped clock cannot be ahead of the arrival times, so such a step of up to 3 s now keeps the timestamp offset.
Then 39 of 45 runs passed. The other six ran on a saturated machine. Three of them lacked packets, among delays of seconds and at least 10 s from the takeover.

**Cost.** Such a backlog is dropped like any other, instead of being played late. It was sent during the outage.
In about 1 of 17,000 moves, a browser's next video clock falls into those 3 s by chance, and the timestamps skip that far.

The crash of a node whose path is over 250 ms longer than its standby's looks like such a stall. Its audio in flight, 15 packets for 300 ms, is now dropped instead of delivered out of order.

**A regression of the second fix.** The independent tester of it found that a crash of the distant node no longer took back the delay that a crash of the near one had added to the timestamps. After eight crashes they had drifted by about 1 s, against 0.2 s before.
The kept excess now counts as a lead, which the next new offset subtracts. After a real stall, that makes one later new offset too small, by at most its outage. `TestCrashesBetweenANearAndADistantNodeAccumulateNoDrift` shows it.

**A regression of the first fix.** The same tester replayed a clip of 4 s with its own timestamps. A room that returned one period later was taken for a backlog, which lost 25 frames in 100 moves. A backward step of the timestamps now ends the longer limit. `TestReturnWithARepeatedTimestampIsNoBacklog` shows it.

**What remains.** If the timestamps restart between a stall and its backlog, that backlog counts as a return, and the current node's audio is dropped for 2.7 s. Another tester showed that in 4 to 9 of 50 stalls with a clip of 8 s, and in none without the last change.
We kept the change, because this needs a stall and a delay of over 3 s, and the loss that it prevents needs only planned moves. `TestKnownIssueBacklogAfterRestartedTimestampsDropsTheCurrentNode` shows it.
A browser's links have different clocks, so its backlog can still replace the current node.

**Tests.** `TestLateBacklogDoesNotReplaceTheCurrentNode`. `TestKnownIssueLateBacklogOfAnotherClockReplacesTheCurrentNode` shows what remains.
