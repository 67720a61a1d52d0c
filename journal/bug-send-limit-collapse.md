# SendLimit collapsed without congestion

**Found by** the independent tester of the Go SDK, in two ways.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| A publish during a store stall of 3 s lowered the limit from 8,557 to under 100 kbit/s | The node dropped the packets of the unsaved track before it recorded their transport-wide numbers, and so reported them as lost, to browsers too | Both ends authenticate a packet of a stream that is not open, and report its arrival | `TestPacketsOfAnUnsavedTrackAreNotReportedAsLost` |
| A switch to a network with 70 ms more delay | Only the node reset its estimator, so the SDK took the longer delay for a queue | The SDK resets it with each new socket | `TestNewSocketRemovesThePublishersLimit` |

Adding the unsaved track to the table as a muted uplink would not have covered a track that has just been removed, or the subscriber's end.

**Cost.** One decryption for each such packet. After a needless `NotifyNetworkChange`, a publisher on a slow link must find its limit again.
