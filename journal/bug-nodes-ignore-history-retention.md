# Nodes compact after 30 s despite a longer `--history-retention`

**Found by** the independent tester of the operator's tools, by reading. It is still open.

**Cause.** Every node takes part in compaction, for an external etcd, and cannot tell that from `rsfu store`. The shortest interval wins.

**Effect.** No room loses data. A watch that falls further behind reads all records again, and an operator cannot keep more history for inspection.

**Options.** The member could refuse the nodes' election, or tell them its retention. Neither was built: a cluster that has a long retention today runs on the nodes' compaction, and an upgrade could fill its store.

**Test.** `TestKnownIssueNodeCompactsDespiteALongerRetention`.
