# Chromium cannot add simulcast after it receives a video

**Found by** the independent tester of the clients. This is open. The browser SDK publishes no simulcast, and is not affected.

**Symptom.** A page without the SDK answers the node's offer of a video, and then adds a transceiver with `sendEncodings`. `setLocalDescription` fails, because the section lacks the RID header extension.

**Cause.** Chromium gives a new transceiver the extensions that were negotiated for its kind. The node offers neither MID nor RID in its own video sections.

**Not built.** Offering both made the tester's case work. But it changes the offer to every subscriber, the ids must not collide with those that each client chooses in the same BUNDLE group,
and the node sends no MID. That needs tests with Firefox, GStreamer, aiortc and the previous release's SDKs.

**Workaround.** See [the protocol](../docs/protocol.md#simulcast-and-preferences).

**Test.** `TestKnownIssueOfferedVideoLacksTheSimulcastExtensions`.
