# A planned move flooded a limited link

**Found by** the independent tester of the clients. Chromium on 450 kbit/s had settled at 180p. Each of six planned moves sent it 720p, lost 14 to 117 audio packets and froze the video for up to 3.3 s.

**Cause.** Each replica has its own estimator, which starts without a limit.

**Fix.** The request to claim carries each client's limit, and the target applies it before the publishers switch. A limited link also no longer takes a layer before its bitrate is known.
Sending the limit through the clients would have needed a change of the protocol and of both SDKs.

**Cost.** An optional field in one peer message, which a node of the previous release ignores.

In the tester's case, six moves then stayed at 180p, froze for at most 200 ms and lost 0, 0, 3, 0, 5 and 0 audio packets. Two intervals without a move lost 2 each, probably to probes.

**Tests.** `TestInheritedLimitPreventsLossOnASmallLink`, `TestHandoverCarriesTheLinkLimits` and `TestLimitedLinkDemandsNoLayerOfUnknownBitrate`.

## After a failure
A failure has no request to claim, so the flood remained. The feed now carries the limits whenever they change, and a replica applies the last ones when it becomes active, by an activation or a claim.
Applying each feed at once would not work, because an idle estimator raises its limit untested.

The case has 32 subscribers of a simulcast camera on 450 kbit/s, and 30 of four 600 kbit/s cameras on 2 Mbit/s. After a kill, they lost 295 audio packets in the second half second before the fix, and none after it,
in one run each on a busy machine. The new owner's first probe, 2 s later, lost 9.

**Cost.** An optional field in the feed, and one feed per change of a limit. A limit that the failed node's own network caused is inherited too, until probes lift it.

**What remains.** A client that resumes cold has a new transport, which starts without a limit, like a join.

**Tests.** `TestFeedCarriesEachChangeOfTheLinkLimits` and `TestStandbyInheritsTheLinkLimitsOnceWhenItBecomesActive`.

## The audio that a planned move still lost
We guessed that the old node's video, which continues until a keyframe, overlapped with the new node's. The cause was its padding: a probe fills the link up to 1.2 times its capacity,
so the old node replaced every packet that had moved away. It now cancels a running probe when it is deactivated, and starts none.

Three planned restarts of the case above lost 138, 87 and 140 audio packets before the fix, and none after it.

**Test.** `TestDeactivatedRoomSendsNoPadding`.
