# A slow keyframe loses video in a planned move

**Found by** the independent tester of rooms. This is open.

**Cause.** A video moves to the new node at its next keyframe, because a browser has a decoder for each link. A drained owner forwards only until the permit that it had at the claim ends, at most 2 s later.
An encoder that does not answer the request in that time loses the frames up to its keyframe.

None of these options was built:

| Option | Verdict |
| --- | --- |
| Let the retiring replica follow the node's renewed permit | Unsafe. Its table is frozen, and a new owner that cannot reach it confirms a mute after 2.3 s. So does one of the previous release |
| A longer permit | It delays every confirmation beside a silent node, and nodes with different values would confirm too early |
| Move the video between keyframes | A browser cannot decode it |
| The new owner feeds the drained node until its uplinks are silent | Safe, but it needs a further link in both SDKs, and a report that ends it |

No option is complete. A node that got SIGTERM must exit within 20 s, and an encoder that ignores requests can take longer.

**Test.** `TestKnownIssueDrainedOwnerForwardsForAtMostTwoSeconds`.
