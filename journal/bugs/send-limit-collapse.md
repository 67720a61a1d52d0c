# SendLimit collapsed during a store stall

**Found by** the independent tester of the Go SDK. A publish during a store stall of 3 s lowered the limit from 8,557 to under 100 kbit/s.

**Cause.** The node dropped the packets of the unsaved track before it recorded their transport-wide numbers, and so reported them as lost, to browsers too.

**Fix.** Both ends authenticate a packet of a stream that is not open, and report its arrival. Adding the unsaved track to the table as a muted uplink would not have covered a track that has just been removed,
or the subscriber's end. In the tester's case the limit now stays at 8,557 kbit/s.

**Cost.** One decryption for each such packet.

**Test.** `TestPacketsOfAnUnsavedTrackAreNotReportedAsLost`.
