# A cold resume floods a small link

**Found by** the developer of the [inherited link limits](bug-limit-lost-in-move.md). This is open.

**Cause.** A client without a standby link gets a new transport, whose estimator has no limit. The node sends every video at its largest layer until feedback shows the congestion.

None of these options was built:

| Option | Verdict |
| --- | --- |
| Apply the limit that the feed had for the old transport | It covers only a resume at the standby, and a client that resumes cold may have changed its network |
| Store the limits | A write for each change of each limit, and a new record format |
| The client sends its last limit | Clients do not know it, so it needs a change of the protocol and of both SDKs |
| Start every resumed transport with a low limit | It delays the video of all other clients by several probes |

**Test.** `TestKnownIssueColdResumeFloodsASmallLink`.
