# aiortc drops the start of a track on a reused section (open)

**Found by** the independent tester of the clients.

**Symptom.** At 5 packets a second, aiortc 1.4 needed 13 s to show a video whose section had carried a short track before.

**Cause.** aiortc keeps one jitter buffer for a section, whatever the SSRC, although RFC 3550 gives each SSRC its own sequence numbers. A node starts every stream at 0.
The buffer drops a packet that is less than 100 behind its position, and restarts at a larger distance. So after a track of N < 100 packets, modulo 65,536, it drops the next track's first N packets.

**Options.** Continuing the section's numbers would end the rule that a stream starts at 0, by which nodes and Go SDKs, including released ones, detect the loss of its first packets.
[Not reusing sections](gstreamer-reused-section.md) changes the offers of every client.

**Attempt.** We gave aiortc's buffer a track of 65 packets, and then one of 100 with other first numbers:

| First number | Undelivered frames |
| --- | --- |
| 0, as now | 66 |
| 65, the section's next | 1 |
| 100, as after a longer track on another section | 93 |
| 321, beyond the buffer's capacity | 2 |

So the number must depend on the section, which the forwarding table does not name, and must stay 0 for a Go SDK. It is also the SRTP index, which a transport must never repeat for an SSRC. We did not change that code for one client library.

**Test.** `TestKnownIssueAiortcDropsTheStartOfATrackAfterAShortOne` gives the node's sequence numbers to aiortc's jitter buffer.
