# A publisher of video stayed on an isolated owner, and could expire

**Found by** an independent check on real processes. An owner was cut off from the store and all other nodes for 50 s, and its clients had no standby link.
Of 20 clients with a camera, nine had no media for 5 to 19 s, and one never searched and ended with `session_expired`, although it reached three healthy nodes.

**Cause.** A node of 0.3.0 sends `degraded` whenever its store is late, so the SDKs ignore that while media arrives. An owner without a permit forwards nothing, but still sends RTCP feedback to a publisher, and the SDKs count that as media.
The client left only if a heartbeat fell into a gap of the RTCP. The SDKs had an exception for this, but only in a cluster with regions. The simulator did not show it, because it modeled no RTCP. It now does.

**Fix.** A node of this release sends `cannot_commit` with `degraded`, and without `search_url` only once its permit has ended. The SDKs now search at the second such heartbeat, whatever arrives on the media path. That replaces the exception for regions.

**Test.** The protocol trace `isolated-owner-with-rtcp`, which both SDKs run, fails without the fix. On real processes, five such clients then left after 2.0 to 2.7 s.
