# A cold resume floods a small link

**Found by** the developer of the [inherited link limits](limit-lost-in-move.md). This is open.

**Cause.** A client without a standby link gets a new transport, whose estimator has no limit. The node sends every video at its largest layer until feedback shows the congestion.

Only the first of these options was built, and it was not kept:

| Option | Verdict |
| --- | --- |
| Apply the limit that the feed had for the old transport | It covers only a resume at the standby, and a client that resumes cold may have changed its network |
| Store the limits | A write for each change of each limit, and a new record format |
| The client sends its last limit | Clients do not know it, so it needs a change of the protocol and of both SDKs |
| Start every resumed transport with a low limit | It delays the video of all other clients by several probes |

For the first, the replica kept an inherited limit until the session's next transport, and the engine kept it at that transport's first address.
We killed the owner of 30 subscribers without standby links, each with four cameras of 600 kbit/s on 2 Mbit/s, in four runs of each build on a busy machine.
Lost audio fell only from 3,275 to 3,148 packets, missing audio from 700 to 480 s per participant-hour, and the median restore time from 1.19 to 1.02 s. We did not test a client that has changed its network.

**Test.** `TestKnownIssueColdResumeFloodsASmallLink`.
