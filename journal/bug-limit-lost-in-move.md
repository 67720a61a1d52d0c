# A planned move flooded a limited link

**Found by** the independent tester of the clients. Chromium on 450 kbit/s had settled at 180p. Each of six planned moves sent it 720p, lost 14 to 117 audio packets and froze the video for up to 3.3 s.

**Cause.** Each replica has its own estimator, which starts without a limit.

**Fix.** The request to claim carries each client's limit, and the target applies it before the publishers switch. A limited link also no longer takes a layer before its bitrate is known.
Sending the limit through the clients would have needed a change of the protocol and of both SDKs.

**Cost.** An optional field in one peer message, which a node of the previous release ignores.

In the tester's case, six moves then stayed at 180p, froze for at most 200 ms and lost 0, 0, 3, 0, 5 and 0 audio packets. Two intervals without a move lost 2 each, probably to probes.

**What remains.** After a failure there is no such request (`TestKnownIssueOwnerAfterAFailureFloodsASmallLink`).

**Tests.** `TestInheritedLimitPreventsLossOnASmallLink`, `TestHandoverCarriesTheLinkLimits` and `TestLimitedLinkDemandsNoLayerOfUnknownBitrate`.
