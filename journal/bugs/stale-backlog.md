# A stalled owner's backlog corrupted the Go SDK's streams

**Found by** the independent tester of the clients.

**Symptom.** The owner was paused for 1 s, and the standby took over. When the owner woke, it forwarded its queue. `OnPacket` got those frames with the next
sequence numbers, and the video had wrong references from then on. Audio went back by 1 s.

**Cause.** The splicer numbered every packet that a replaced source delivered within 3 s, so that a planned move loses none. Nothing requested a keyframe afterward.

**Options.** Dropping every late packet loses the retransmissions of a planned move. Holding the new node's packets back delays every restore.

**Fix.** Outside a planned move, a late packet that is over 250 ms behind is dropped, with the rest of that source's backlog. After any late video packet that it does deliver, the SDK requests a keyframe.
The browser has a decoder for each link.

**Cost.** A move with a late frame takes one more keyframe. Until that arrives, a decoder that ignores timestamps has a wrong reference.

**Tests.** `TestBacklogOfAStalledNodeIsDropped`. `TestKnownIssueLateFrameOfAPlannedMoveIsOutOfOrder` shows what remains.

## Late frames of a planned move

The same tester's finding remained for planned moves, which drop nothing: a frame that the new node had overtaken was numbered after newer ones.

**Options.** Dropping it breaks the promise that a planned restart loses no packet. Holding every new stream for a fixed time delays every move.
A message that names the old stream's last packet can be late itself.

**Fix.** In a planned move, the SDK holds the new node's packets if they skip something: a picture id, the end of a frame, or otherwise over 1.5 times the last timestamp step.
It releases them when the old node has filled the gap, or has been silent for 250 ms. `OnPacket` calls of one track no longer overlap, which could reorder them too.

**Cost.** A gap that is never filled delays the track by 250 ms once.

**What remains.** A receiver cannot tell a lost frame from a late one, so order, no loss and a bounded delay cannot all hold. A frame that follows a longer silence is still delivered out of order.

**Test.** `TestPlannedMoveDeliversFramesInOrder`.

## Regression: the wait and mutes

**Found by** the independent tester of the media fixes. An unmute soon after a planned move was held for 250 ms, and the held packets reached `OnPacket` after a moderator's mute.

**Cause.** A mute's timestamp gap looks like undelivered packets, and the release did not check for a mute.

**Fix.** The roster tells the two apart, which timestamps cannot. Nothing waits from a mute until the first packet after the unmute, and a mute discards what is held.

**Cost.** A mute during a wait loses the held packets, which [can include a keyframe](mute-discards-keyframe.md).

**Test.** The mute cases of `TestPlannedMoveDeliversFramesInOrder`.
