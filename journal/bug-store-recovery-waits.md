# Five waits from which the store did not recover

The independent tester of the store found each on unchanged processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With five members, one hung disk blocked the rejoin of an empty member | etcd takes its id from the first peer that answers, in the order of their addresses, and the hung one listed the removed id | A member serves its membership only after a linearizable read. A join beside a hung disk takes up to 2 s longer | `TestEmptyMemberRejoinsBesideHungDisk` |
| One disk of an earlier store blocked a restart of all members | Its log counted as the most advanced | Members report their cluster id, and a disk of another cluster counts as empty | `TestDiskOfEarlierStoreDoesNotBlockRestart` |
| A hung disk with the longest log blocked a restart, with no reason or alert | No link was safe, which was not reported | The wait is needed: the other two cannot tell that the entries which they lack are uncommitted. After ten election timeouts they name the member and raise `rsfu_store_member_waiting`. `force-start` works once it is stopped, because [an excluded member must not run](bug-store-forced-start-return.md) | `TestWaitForMostAdvancedLogNamesItsMember` |
| The quota alarm stayed with live data at 72% | Partly empty pages counted as live data | A member defragments once for each compaction during the alarm, and judges afterward. A store that is really full pays for that defragmentation too | `TestStoreWithPartlyEmptyPagesClearsItsAlarm` |
| A replaced machine did not exit while its successor led | It dropped every answer with its own name | It asks the address that the others list for its name | `TestReplacedMachineStopsWhileItsSuccessorLeads` |

The quota still counts the unused end of each page. In the tester's case the store is now full for good when keys, values and their headers take 77% of the quota, and their
defragmented pages 91%. At that ratio, 90% of such data would not fit into the quota at all. `TestKnownIssueQuotaCountsPageOverhead` shows it.
