# A member of the previous release installs a damaged leader's snapshot

Found by the independent tester of [the withheld snapshot](store-diverged-snapshot.md), in 2 of 2 runs. It ended when that release, a57428b, could no longer share a cluster with the current one. Its test is deleted.
With a bit of `rsfu/generation` inverted and the third member dead, the node logged `store lost` and exited. No confirmed ban was missing once the third had returned.

## Cause
Only the receiver asks the sender to check itself, and the previous release does not ask.

## Options
etcd 3.7 has no hook before it sends a snapshot. These verdicts come from its source, and none of the options was built.

| Option | Verdict |
| --- | --- |
| Fail the request or the read of the database | etcd creates its own HTTP transport and backend, and exports no setter for either |
| Drop the receiver's acknowledgements in the peer port's handler | They arrive on streams that etcd dials |
| Scan periodically, and cut the link to a lagging member while damaged | The snapshot follows that member's first answer, so damage since the last scan passes. Every intact leader would pay for the scans |
| Wait in a log hook, at the line that etcd writes before the request | The hook cannot return an error. The wait holds a read transaction, which keeps the database from growing or closing, so the damaged member could not be replaced |
| Send through a local proxy | etcd takes the address from the membership, which all members share |

The issue ends with the upgrade of the last member.

## Test
`TestKnownIssueDamagedLeaderSendsItsSnapshotToThePreviousRelease`, in which a fake receiver that does not ask gets the damaged record from a real leader.
