# A node with unstable renewals does not do its share of the sweep

**Found by** the independent tester of recorded histories, who read it in the code. It is fixed for a stalling process, and open for an unstable link to the store.

**Symptom.** A node with 12 rooms and no standby was killed, and one of two others was paused for 290 ms in every 690 ms. In three runs, 5 to 9 rooms had no new owner after 40 s. Without the pauses, and with the fix, all had one after 6 s.
The sessions of such a room do not expire and its webhooks wait, until a client or an admin request asks for it. The killed node's record can stay too.

**Cause.** A hash selects one sweeper for each room and lapsed node. A node judges leases only after 2 s without a gap above 300 ms in its own renewals.
Its peers replace it only when they find its lease 400 ms old, so repeated gaps between those two limits leave its share to nobody.

**Fix.** If the sweeper publishes that it is stalling, the first node by hash that is not stalling sweeps too.
Our first version took the share away from the stalling node. But a57428b does not read that flag, so a room could then have had no sweeper in a mixed cluster.

**Cost.** Two nodes can try the same claim, of which the store accepts one.

**What remains.** Gaps that come from the node's link to the store do not set the flag, and a node of a57428b neither sets nor reads it. The independent tester of this fix saw that such a node can also be chosen as the second sweeper, and that there is none if all survivors stall. The sweep continues after 2 s without such a gap.
Letting every node sweep after a delay would cover that, but all nodes would then repeat each claim that keeps failing, every second. We did not try it.

**Tests.** `TestShareOfAStallingPeerIsSwept`, `TestStallingNodeKeepsItsShareOfTheSweep` and `TestKnownIssueNodeWithRepeatedRenewalGapsDoesNotSweep`.
