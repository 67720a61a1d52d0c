# A ban was confirmed while nodes of a lost store still forwarded

**Found by** the independent tester of the operator's tools.

**Symptom.** The store was replaced while two of three nodes could not reach it. A ban through the third returned 200 in 0.1 s, and the banned student kept all media for the 45 s of the run.

**Cause.** A confirmation counted only the nodes with records in the new store. The other two kept voting for each other's permits.

| Option | Problem |
| --- | --- |
| Stop forwarding when a peer names another store | A reused address would end lessons, and a partition still hides the loss |
| Copy the former nodes into the new store | Every survivor writes every record, and a late write restores a removed one. Not built |
| Keep them in the surviving process | Chosen |

**Fix.** The next incarnation counts them until their URLs have leases in the new store, or the rest have had no quorum for 2.2 s.

**Cost.** The first moderation after a loss can wait about 3 s. If half of the nodes are gone for good and their URLs are not reused, moderation is saved but `unconfirmed` until the survivors restart, or for 27 hours.

The independent tester of the store found that the 503 then advised `rsfu node remove`, which answered 404. It now names the node to restart.

**Open.** A process that starts after the loss does not know the former nodes.

**Test.** `TestModerationWaitsForTheNodesOfALostStore`.
The tester's case now returns 503 `unconfirmed`. With one node cut off it returns 200 after 3.3 s, and no packet follows.
