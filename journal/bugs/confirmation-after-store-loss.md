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

**A node that starts after the loss** confirmed at once, although a survivor knew better. Copying the former nodes into the store was rejected, because the copies would outlive the survivor and a restart would no longer end the wait.
Instead a survivor sets `has_former_nodes` in its own record, and no node confirms while an unswept record has it. The 503 names that survivor.
The wait now applies to the rooms of every node. It lasts up to 1 s longer, the interval of a record's writes, or until the sweep if the survivor crashes. A node of a57428b neither sets nor reads the field.

**Open.** Nothing tells a node of the former nodes while no survivor is registered in the new store. `TestKnownIssueNodeThatStartsAfterAStoreLossConfirmsWithoutTheFormerNodes` shows it.

**Why no complete fix exists.** A node keeps nothing on disk, and learns of other nodes only from the store. Until a survivor has reached the new store, a starting node has the same settings,
records and messages as in a first installation, in which it must confirm. No wait is long enough, because the old nodes forward without a store for 24 hours, and they must: they cannot tell a loss from an outage.

Stop the old nodes that cannot reach the new store before you start others.

**Tests.** `TestModerationWaitsForTheNodesOfALostStore` and `TestNodeThatStartsAfterAStoreLossWaitsForTheFormerNodesOfASurvivor`.
The tester's case now returns 503 `unconfirmed`. With one node cut off it returns 200 after 3.3 s, and no packet follows.
