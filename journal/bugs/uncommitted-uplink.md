# A publish during a store stall collapsed the send limit

**Found by** the independent tester of the Go SDK.

**Symptom.** The store paused for 3 s while a publisher added a screen. `SendLimit` fell from 8,557 to under 100 kbit/s on a lossless path, for the camera too.

**Cause.** The node dropped the packets of a negotiated but uncommitted track before it recorded their transport-wide numbers, so its feedback reported them as lost.

**Options.** The SDKs could wait for the commit before they send. That delays every first frame, and does not help other clients.

**Fix.** Such a stream is in the forwarding table as a muted uplink, if the grants allow its media type and no track in the room has its id.

**Cost.** The node decrypts these packets, as it does for any muted track.

**Test.** `TestNegotiatedUplinkIsMutedUntilItsCommit`.
