# A repaired packet reused a sequence number of the previous node

**Found by** the independent tester of the Go SDK's fixes.

**Symptom.** A Go subscriber received no UDP for 2 s, in which the room's owner crashed. In about a third of such outages, two payloads then had one sequence number, and the gap that [shows the loss](hidden-loss-at-a-move.md) was filled.

**Cause.** If the next node's first packet has a number above 32, the output continues with it. A packet from just before it, which arrived later, was numbered backward into the previous node's range.

**Fix.** Such a packet has no number and is dropped, as it already was for a node that returns.

**Cost.** Those packets are not delivered. Their video needs the next keyframe either way.

**Test.** `TestPacketFromBeforeALostStartReusesNoSequenceNumber`.
