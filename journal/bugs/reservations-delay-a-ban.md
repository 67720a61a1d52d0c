# The reservations of many mutes delayed a ban by seconds

**Found by** the independent tester of the admin fixes. It was a regression of [the reservations](starved-admin-write.md).

**Symptom.** 90 mutes of one student were sent at once with preconditions, at a round trip of 150 ms. A ban or a close then took 3 to 11 s, and some mutes failed after 15 s.

**Cause.** Each twice refused mute got a reservation in turn, so the owner admitted one command per round trip.

**Options.** Giving mutes no reservation would let frequent commands starve them again, and would not help a burst of grants.

**Fix.** A request gets no reservation while more than two other refused requests concern its identity.

**Cost.** Frequent commands can starve four or more distant senders that write about one identity at once.

**Test.** `TestBurstOfRefusedMutesDelaysNoBan`. `TestKnownIssueFrequentCommandsStarveFourDistantSenders` shows the cost.
