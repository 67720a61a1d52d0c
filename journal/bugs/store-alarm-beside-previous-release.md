# The space alarm comes and goes beside a member of the previous release

A lead of the independent tester of the store, confirmed on processes with one member of a57428b and a quota of 4 MiB. It is open.
From 79% of live data on, an upgraded member was ready in 13 of 200 samples, and most bans timed out.

## Cause
The previous release raises the alarm when its file reaches the quota. An upgraded leader [counts only the records](store-recovery-waits.md), finds them below 90%, and clears every member's alarm. The next writes raise it again.

## Why it stays
No message changes the old member's limit, so that store cannot accept writes steadily. The leader could leave the alarm set, as the previous release does, but that would also refuse the few deletions
that get through now, and a member that is down could not have its alarm cleared. Upgrading the member, or restarting it with a higher `--quota-mib`, removes the cause.

## Test
`TestKnownIssueAlarmOfThePreviousReleaseIsClearedRepeatedly`, in which a client raises the old member's alarm.
