# Five waits from which the store did not recover

The independent tester of the store found each on unchanged processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With five members, one hung disk blocked the rejoin of an empty member | etcd takes its id from the first peer that answers, in the order of their addresses, and the hung one listed the removed id | A member serves its membership only after a linearizable read. A join beside a hung disk takes up to 2 s longer | `TestEmptyMemberRejoinsBesideHungDisk` |
| One disk of an earlier store blocked a restart of all members | Its log counted as the most advanced | Members report their cluster id, and a disk of another cluster counts as empty | `TestDiskOfEarlierStoreDoesNotBlockRestart` |
| A hung disk with the longest log blocked a restart, with no reason or alert | No link was safe, which was not reported | The wait is needed: the other two cannot tell that the entries which they lack are uncommitted. After ten election timeouts they name the member and raise `rsfu_store_member_waiting`. `force-start` works once it is stopped, because [an excluded member must not run](store-forced-start-return.md) | `TestWaitForMostAdvancedLogNamesItsMember` |
| The quota alarm stayed with live data at 72% | Partly empty pages counted as live data | A member defragments once for each compaction during the alarm, and judges afterward. A store that is really full pays for that defragmentation too | `TestStoreWithPartlyEmptyPagesClearsItsAlarm` |
| A replaced machine did not exit while its successor led | It dropped every answer with its own name | It asks the address that the others list for its name | `TestReplacedMachineStopsWhileItsSuccessorLeads` |

## The quota and page overhead
After that fix the quota still counted the unused end of each page. The tester's store was full for good when keys, values and their headers took 77% of the quota, and their
defragmented pages 91%. At that ratio, 90% of such data does not fit into a file of the quota's size, so no threshold on the file can keep the promise.

etcd's quota cannot change while it runs, and a restart may have to wait for other members. The member therefore gives etcd three times the quota, and makes etcd's check itself. After a defragmentation it sums
the records. If they take less than 90%, it exempts just enough page overhead to leave 10% of the quota for writes. Exempting all overhead would let every store's file pass the quota after its first alarm.

The cost: the file of a nearly full store can exceed `--quota-mib`, and the previous release then needs a higher quota after a rollback.

The independent tester of this fix showed that a restart forgot the exemption, and so stopped a working store whose live data had passed 90%. A member that starts without an alarm now derives an
exemption from its file. Saving it would not cover a replaced member.

The tests are `TestAlarmClearsUntilLiveDataTakesNinetyPercentOfQuota` and `TestRestartWithFileAboveQuotaRaisesNoAlarm`.
