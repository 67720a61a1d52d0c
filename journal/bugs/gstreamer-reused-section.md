# GStreamer fails on a reused section (open)

**Found by** the independent tester of the clients.

**Symptom.** A GStreamer 1.22 subscriber loses its transport when a track arrives on a section whose earlier track has ended. `set-local-description`
fails with "transceiver direction changes are not implemented". An immediate replacement, in which the section is never idle, works.

**Cause.** The node offers an idle section as `recvonly`, webrtcbin answers `inactive`, and it cannot change that direction again.

**Options.** Each changes the offers of every client, and the node cannot tell which stack it talks to.

| Option | Risk |
| --- | --- |
| Keep an idle section `sendonly`, without an SSRC | The section still receives, so a browser does not remove its track and can attach unsignaled packets to it |
| Reject an idle section and recycle it | A browser creates a transceiver for each track; see [the SDP subset](../decisions/sdp-subset.md) |
| Never reuse a section | Descriptions grow without a bound |

**Attempts.** The first and the third option were built, and neither was kept. With each, GStreamer accepted the offer of the known-issue test, and the other tests of GStreamer, aiortc and pion passed.
The first failed 3 tests of the negotiator, among them the search of interleavings and a client's sending on the node's section. It was not run in a browser.
The third failed 6, and the test of publish cycles took 29 s instead of 1 s, because every description has a section for each track so far.

**Test.** `TestKnownIssueGStreamerFailsOnAReusedSection`.
