# A false report of an activation blocked a drain

The independent tester of the core let a raw client report an activation that had not happened. The owner claimed the room again every 3 s, and each claim discarded the drain's preparation of 3.2 s.
The room was still on the drained node after 40 s.

Asking the standby first would delay every true reversal by up to the 1 s of a failed feed. A growing interval would let a false report delay a true one. The owner now trusts one report a minute.
Any other needs the standby's confirmation in its feed reply, or a failed feed. A second true reversal within a minute therefore takes about 0.5 to 1.5 s longer.

Test: `TestRepeatedReportOfAnActivationNeedsTheStandbysConfirmation`.
