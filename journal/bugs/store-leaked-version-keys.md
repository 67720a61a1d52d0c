# A node of a57428b leaves a room's version key behind

**Found by** the independent tester of the store. **Open.**

**Symptom.** A node of a57428b deleted 10 rooms that a newer node had claimed. All 10 keys under `rsfu/versions/` remained 70 s after a newer node had started.

**Cause.** a57428b does not know the key, which [a fix of the forced deletion](late-forced-deletion.md) added.

| Option | Problem |
| --- | --- |
| Store the key under the room's log, which a57428b deletes | a57428b decodes every key there |
| Delete the key when the log expires | A forced deletion leaves no expiry, and a node of a57428b can run the sweep |
| Sweep the keys that have no owner record | Not built. It is a new background deletion of keys that fence forced deletions, to free a few bytes for each room |

**Cost.** One empty key for each room name that a newer node claimed and a node of a57428b then released or deleted. The next claim overwrites it, and a newer node's release or deletion of that name removes it.

**Test.** `TestKnownIssuePreviousReleaseLeavesTheVersionKeyOfADeletedRoom`.
