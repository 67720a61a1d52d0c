# A static screen kept its old slide after a short outage

**Found by** the independent tester of the clients. A Go publisher wrote one interframe during an outage of 150 ms, its own or the viewer's. In 6 of 6 rooms each, the viewer still had the old slide 15 s later.

**Cause.** Only a later packet reveals a loss. The node repeated an unconfirmed last packet only after a keyframe, and only for a second. The publisher repeated none.

| Option | Verdict |
| --- | --- |
| Request a keyframe when feedback stays absent | Go receivers send feedback only when a packet arrives, so every slide would cost a keyframe |
| Compare the packet counts of sender reports | They include retransmissions, and are not repeated for a silent stream |
| **Repeat every unconfirmed last packet, on both legs** | Built. A receiver that lacks more then sends a NACK, or asks for a keyframe |

**Fix.** Both ends share one rule. Six repetitions outlast the 6 s after which a node requests a keyframe anyway, so the newest packet stays cached for 15 s. The publisher's repetition passes the same checks for a mute or a leave as a write.

**Cost.** Up to 6 more packets per slide and Go subscriber, and 12 from a Go publisher, which the node counts as `replayed`. A silent video's cache is freed after 15 s instead of 3 s.

After the fix, the tester's case showed the new slide in 6 of 6 rooms for outages of 0.15, 1 and 3 s on either leg.

**Tests.** `TestStaticScreensLastInterframeArrivesAfterAnOutage` and `TestPublisherRepeatsALostLastFrameUntilItMutes`.
