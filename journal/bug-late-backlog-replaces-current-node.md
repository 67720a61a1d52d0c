# A backlog that was over 3 s late replaced the current node

**Found by** the load tool. `slow-node-300-10` with seed 701 lost one packet at one or two subscribers, in 2 of 6 runs on a busy machine.

**Symptom.** About 3.1 s after a takeover, a Go subscriber got 16 old audio packets from the previous owner, and then lacked one packet of the healthy owner.

**Cause.** It was not the [dropped backlog of a short stall](bug-loss-on-lossless-links.md#store-outage), as we had guessed. A packet counted as late for only 3 s, because a browser's stopped RTP clock makes a return look the same.
The later backlog therefore became the current source, with new timestamps. The healthy owner's next packet then appeared to be 320 ms behind, and was dropped as a backlog.

**Options.** A longer limit for every source would drop the first packets of a Firefox publisher that returns.

**Fix.** If both nodes have one timestamp offset, the clock has not stopped. A packet whose timestamp lies between their streams then counts as late for a minute.

**Cost.** Such a backlog is dropped like an earlier one, instead of being played 3 s late. It was sent during the outage.

**What remains.** A browser's links have different clocks, so its backlog still replaces the current node.

**Tests.** `TestLateBacklogDoesNotReplaceTheCurrentNode`. `TestKnownIssueLateBacklogOfAnotherClockReplacesTheCurrentNode` shows what remains.
