# A slow browser lost its transport in a large room

**Found by** the independent tester of the browser SDK, and a review of the tests.

**Symptom.** With a quarter of a core, Chromium needed 3.6 to 9.8 s to answer an offer of 78 tracks. Both sides discard a transport whose offer is
unanswered for 3 s, and the next transport starts with the same offer.

**Cause.** The node's timeout ignored the size of its offer. The SDK's timeout ran while the browser was applying the message that ends the SDK's own offer.

**Options.** Offering the tracks in batches would add round trips to every join and restore.

**Fix.** The node allows 150 ms a track, and at least 3 s. The SDK's timeout does not run while a message of the node waits for the browser.

The [recorded limit](../decisions/sdp-subset.md) of 400 sections in a browser's offer does not apply to the SDK, which offers only Opus and VP8.

**Cost.** A client that never answers a large offer is detected later: after 11.7 s with 78 tracks.

**Tests.** `TestAnswerTimeoutGrowsWithTheOffer`, web/test/unit/transport.test.js, and web/test/browser/large-offer.test.js, which extrapolates from 40 sections.
