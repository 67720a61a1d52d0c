# Nodes compacted after 30 s despite a longer `--history-retention`

**Found by** the independent tester of the operator's tools, by reading.

**Symptom.** With a retention of one hour, a member's history was compacted within 66 s of a node's start. No room lost data.

**Cause.** Every node takes part in compaction, for an external etcd, and cannot tell that from `rsfu store`. The shortest interval won.

| Option | Problem |
| --- | --- |
| Tell the nodes the retention | A node of a57428b would ignore it |
| Let the member fail every election of a node | A cluster with a long retention has run on the nodes' compaction, so an upgrade could fill its store |
| The same, until half of the quota is in use | Chosen |

**Fix.** A member whose retention exceeds 30 s replaces the condition of a client's election with one that never holds. In the same run, with a node of each release, nothing was compacted.

**Cost.** Such a store now grows up to half of its quota, and the compaction that follows has more to discard. With the default retention nothing changes.
Two tests that let a node compact now set a retention of 30 s instead of an hour.

**Test.** `TestNodeCompactsDespiteALongerRetentionOnlyAtHalfOfTheQuota`.
