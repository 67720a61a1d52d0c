# Chromium cannot add simulcast after it receives a video

**Found by** the independent tester of the clients. This is open. The browser SDK publishes no simulcast, and is not affected.

**Symptom.** A page without the SDK answers the node's offer of a video, and then adds a transceiver with `sendEncodings`. `setLocalDescription` fails, because the section lacks the RID header extension.

**Cause.** Chromium gives a new transceiver the extensions that were negotiated for its kind. The node offers neither MID nor RID in its own video sections.

**Attempt, not kept.** With both extensions in the node's video sections, Chromium accepted its offer. The tests of pion, GStreamer and aiortc passed, and so did 200 collisions in Chromium and in Firefox.
But the failure returned once the page had made an offer of its own, such as for a microphone, because the node's answer omits the extensions from a section without RIDs.
A complete fix must repeat them in every answer, so that every browser would send a MID with its video, and must keep their ids apart from those that each client chooses. That changes every client's transport for a case with a workaround.

**Workaround.** See [the protocol](../../docs/protocol.md#simulcast-and-preferences).

**Test.** `TestKnownIssueOfferedVideoLacksTheSimulcastExtensions`.
