# An immediate return over a slower path lost frames

**Found by** the independent tester of the Go SDK's fixes.

**Symptom.** A Go publisher's room moved and returned at once, over paths that differed by 180 ms. A Go subscriber lost frames and got others out of order.

**Cause.** A trace of the arrivals showed that the room had returned before the slower node's first packet arrived. The faster node was then still the current source, whose packets never waited, although they skipped the absence.
The slower node's older packets arrived next, got a new timestamp offset, and replaced the current source. That source's interframes were then dropped as superseded.

**Options.** Holding every gap during a planned move would delay each pause of a speaker or a screen. Dropping the slower node's packets keeps the order, but loses them.

**Fix.** If a node plans a move before it has delivered a track, the track's next gap waits. Video waits only at a keyframe. Packets whose timestamps lie in the gap fill it, and keep the timestamp offset. Any other packet of another node ends the wait.

We moved 18 rooms 10 times each, in pairs of a move and its return, on real processes:

| One-way delay of the slower node, for the publisher and the subscriber | Video packets lost | Audio and video packets out of order |
| --- | --- | --- |
| 180 and 0 ms | 4 before, 0 after | 119 before, 0 after |
| 90 and 90 ms | 100 before, 0 after | 361 before, 0 after |
| 180 and 180 ms | 64 before, 0 after, with [a second fix](held-packets-outlast-a-return.md) | 1,331 before, 1,231 after |

**Cost.** After such a pair of moves, a gap that nothing fills delays the track by up to 250 ms, once.

## What remains

- **Paths that differ by over 250 ms.** The splicer takes the slower node for one with another RTP clock, and shifts its timestamps. Audio then does not wait at the return, which is the last row's disorder.
  A higher limit would also take a stopped clock for a running one. `TestKnownIssueMuchSlowerPathShiftsTheTimestamps` shows the shift.
- **Simulcast.** Each layer moves at its own keyframe. A small layer's late keyframe can replace the node to which the room has returned, whose frames are then dropped until its next keyframe.
  With three nodes, and keyframes up to 120 ms apart, 288 quick moves lost 22 video packets. Two runs before the fixes lost 26 and 78.
  In an ordinary move, such a keyframe repeats a few frames in the other layer and shifts the timestamps: 240 packets in 144 moves, and 262 before the fixes, without a loss.
  Ignoring it would stop the video in that move, which looks the same. `TestKnownIssueQuickReturnOfASimulcastVideoLosesFrames` shows it.
- **Three nodes at once.** Only one node's packets are held at a time, so those of a third can overtake the first's. The same run had 51 audio packets out of order. `TestKnownIssueThirdNodeDoesNotWait` shows it.
- **A browser publisher.** Its links have different RTP clocks, so no packet lies in the gap, and the order is as before. This was read, and not run.

**Test.** `TestQuickReturnDeliversFramesInOrder`.
