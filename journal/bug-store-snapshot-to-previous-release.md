# A member of the previous release installs a damaged leader's snapshot

Found by the independent tester of [the withheld snapshot](bug-store-diverged-snapshot.md), in 2 of 2 runs. It is open, and has no test.
With a bit of `rsfu/generation` inverted and the third member dead, the node logged `store lost` and exited. No confirmed ban was missing once the third had returned.

## Cause
Only the receiver asks the sender to check itself, and the previous release does not ask.

## Options
etcd has no hook before it sends a snapshot. The leader could scan itself periodically, and cut its link to a lagging member while it is damaged. That costs a scan of every intact database, and was not built.
The issue ends with the upgrade of the last member.
