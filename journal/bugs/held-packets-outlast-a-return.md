# Held packets outlasted the room's return

**Found by** the developer of the Go SDK, in a trace of [quick returns](quick-return-loses-a-frame.md).

**Symptom.** A Go subscriber lost the frames of a short stay on a faster node. Or it got them seconds later, at the next move, followed by a jump of the picture id by 42 or 75.

**Cause.** The faster node's packets waited until the previous node was silent. The room returned to that node first, so each of its packets extended the wait, and overtook the held ones.

**Options.** A fixed limit on the wait would still release them after newer frames.

**Fix.** A keyframe or an audio packet whose timestamp follows all held packets releases them first. A publisher sends such a packet only after it has left their node.

**Cost.** If the packet is from a third node, the first node's last packets are not awaited any longer. The timestamps of a browser's links are not comparable, so its streams are unchanged.

**Test.** The last case of `TestQuickReturnDeliversFramesInOrder`.
