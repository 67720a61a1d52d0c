# In a full store, a forced deletion erased the reopened room

**Found by** the author of the deletion's receipt.

**Symptom.** The store's reply to a forced deletion was lost. The deletion had freed space, the room reopened, and the node's repetition erased it again.

**Cause.** A full store refuses the receipt by which a repetition recognizes the first deletion. The store's client also repeated a refused transaction against whichever room it then found.

**Options.** Reserving space for a receipt is not possible: during the alarm etcd refuses every put. Giving up after one attempt would fail a deletion in every election.

**Fix.** The node remembers the revision before its first attempt. A room whose first batch has a later epoch was empty at some time since, so the deletion succeeds without another write.
The transaction requires that the room is unchanged since the node checked it, and the store's client no longer repeats it. If the log cannot be read in time, the node keeps the earlier condition.

**Cost.** A read of the log in each repetition. A reopened room whose log is unreadable too is still deleted.

**Tests.** `TestForcedDeletionWithoutAKeyIsNotRepeatedAfterALostReply`, which now covers a full store, and `TestForcedDeletionWithALostReplyAsksForNoNewPrecondition`.
