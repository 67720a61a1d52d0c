# Four wrong answers about nodes

**Found by** the independent tester of the admin API's fixes, as leads from the code. The independent tester of operations found the last.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `GET /v1/nodes?after=node-1` listed `node-1` | The sort key has a suffix that tells two machines apart, so it follows the bare name, which the previous release returns as `next` | A page omits the nodes with that name |
| A move to a name that two nodes have went to either | Only the routes below `/nodes` checked | It gets `ambiguous_node`, and accepts an incarnation |
| `node remove` returned 200 and left the record | The store does nothing if the lease was renewed after the given revision, and does not say so | The server reads the records again, and returns 404 |
| With one name and one URL on two machines, one node was not listed, and a drain reported `room_count` 0 while it ran a room | The later record was taken for a restart | It hides the earlier one only if its socket proves that that process has ended. A node that crashes and starts on another machine is now ambiguous for 5 s |

Reporting the failed condition alone would have made a process unremovable that renewed its lease once after its sweep and then ended. The condition is now that it has not renewed since the request began.

**Cost.** A move to a named node reads all records once, and a removal once more.

**Tests.** `TestPageAfterANodeNameOmitsThatNode`, `TestNodeWithTheSameNameAndURLHidesOnlyOneOnItsMachine`, `TestNodesWithOneNameAreListedAndAddressedByIncarnation` and `TestRemovalOfANodeSucceedsOnlyIfItsRecordIsDeleted`.
