# A brief stall moved a room

**Found by** `TestScenarios/store-outage`, on 2 cores beside compilers.

**Symptom.** A standby activated without a fault of a node, and its room lost 6 packets. The largest packet delay of the run was 245 ms.

**Cause (inferred).** A node was suspected after 100 ms without a heartbeat. The run's logs were not kept.

**Attempts to reproduce it.** Beside a loop of `go build` on the same 2 cores, three runs of 43 s had no activation. With three pauses of 180 ms, three runs had 6 or 7 activations each,
and lost no packet. The loss was [explained later](loss-on-lossless-links.md#store-outage).

**Fix.** The timeout is 260 ms. The same three runs then had no activation. A timeout that adapts to earlier gaps would not cover the first one.

The independent tester of this fix showed that a node that is stopped for 150 ms of every 160 then kept its rooms, with violations in 3 of 3 runs.
Five silences of 100 ms within 2 s therefore count as a failure too (`TestFrequentShortStallsAreAFailure`).

**Cost.** A paused node or a lost host is suspected 160 ms later. A killed process is still detected by its closed port.

**Test.** `TestSchedulingDelayIsNoFailure`. The short isolation of `TestIsolatedNodeSuspectsNobody` is still twice the timeout.
