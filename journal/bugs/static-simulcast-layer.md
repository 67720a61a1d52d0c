# A static simulcast screen fell to its smallest layer

**Found by** the independent tester of the clients. One student hid and showed a thumbnail of a static slide four times in 5 s. Another, without any limit, dropped to 180p and stayed there.

**Cause.** The keyframes that the node requested for the smallest layer counted as that layer continuing, so the larger ones seemed to have stopped. Nothing requests a keyframe of a stopped layer.

**Fix.** Only interframes show that another layer has stopped. Requesting a keyframe of the stopped layer would make a browser send one on every layer.

**Test.** `TestKeyframesOfOneLayerDoNotStallTheOthers`.
