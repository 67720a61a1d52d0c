# A burst of early copies diverts a stream

**Found by** the independent tester of the media fixes. This is open, and a regression of the fix for [late copies](late-copy-holds-path.md).

**Symptom.** A relay copied every datagram of a publisher, and its copies came first in 30% of the 100 ms slots. The publisher sent 15 to 26 keyframes in 10 s, and its received audio had gaps of up to 0.9 s.
Before that fix, 18 of 20 rooms had one keyframe and no gap. Independent copies gave gaps of up to 1.2 s.

**Cause.** An address wins a contested path with a lead of 12 packets, which one keyframe exceeds. The dispatcher also reads each socket in batches.

**Tried.** We also required a lead of 500 ms, with each packet weighted by the time since the previous one. The keyframes fell to at most 3, but 9 of 24 rooms had gaps of 2 to 8 s, and the late-copy case had gaps of up to 3.3 s again.
The machine was overloaded in that run. Probably the socket that is read first gets all of a batch's time, so that a displaced client cannot win the path back. We did not keep it.

We then required the lead to stay above 0 for 500 ms, with 12 as its maximum. With early slots, 15 of 16 rooms had one keyframe and no gap, against 6 to 23 keyframes in every room.
But a displaced client needs the same 500 ms. In the late-copy case, 20 clients lost 904 audio packets instead of 332, and with independent copies the longest gap grew from 0.8 to 1.9 s.
That is one run of each, on a busy machine. We did not keep it either.

Undoing the earlier fix would bring back gaps of up to 6.5 s.

**Test.** `TestKnownIssueBurstOfEarlyCopiesWinsAContestedPath`.
