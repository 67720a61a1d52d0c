# Beside a node of the previous release, an isolated half was forgotten after 5 s

Found by the independent tester of operations. Two of four nodes were cut off, and a ban returned 200 while they kept forwarding.

That release's sweep deletes a record, and the new nodes took every deletion for a node that has stopped. Writing the record again would only make the old node delete it again.
While releases are mixed, a node now remembers such a node for 10 minutes, as that release does. The stricter rule needs every node upgraded.

The first fix remembered every node that was not draining. The same tester showed that an idle old node exits before it publishes its drain, so replacing the machines made moderation
unconfirmed for 10 minutes. A node whose lease was renewed within 4 s of the deletion is no longer remembered, because no sweep can have deleted its record.

Test: `TestNodesThatThePreviousReleaseHasSweptPreventAConfirmation`.
