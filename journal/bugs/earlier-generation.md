# A return to an earlier store lowered `room_instance`, and could go unreported

Found by the independent testers of the store. Members started on empty directories and later on their old data. The second `store.lost` had a lower `room_instance`
than the first. A backup that was restored twice sent none, because it held a delivered report.

A node started a new generation only if the store still had exactly the lost one. It now does so unless the store's generation is later than the lost one.

Test: `TestReturnToAnEarlierGenerationStartsANewOne`.
