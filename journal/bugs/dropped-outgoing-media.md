# A room stayed for 12.6 s on a node whose outgoing media was dropped

**Found by** the independent tester of the relocation fixes.

**Cause.** The owner still received every client's packets, so it counted them as served until their transports failed after 12.5 s.

**Options.** The owner could read the receiver reports, but a client without subscriptions sends none. A shorter failure timeout would rebuild transports in every short outage.
Both SDKs already know when a transport is disconnected, so their pings now say so.

**Fix.** A client with `media_silent` is unserved after 1.5 s. That time counts only while its packets arrive, because a client that returns from an outage sends the flag until its path is verified.

**Result.** With the Go SDK media returns after 5.0 s (one run). A browser reports a disconnection later than that SDK's 2.5 s.

**Tests.** `TestRoomMovesIfOnlyItsOutgoingMediaIsDropped`, and the trace `silent-media.json` for both SDKs.
