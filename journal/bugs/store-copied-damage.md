# A corrupt leader outvoted the last intact database with its own snapshot

Found by the independent tester of the store. One bit of the leader's database was inverted while a member was more than 5,000 entries behind. That member took the
leader's snapshot, the two outvoted the third, and the third erased the last intact copy of a ban.

## Cause
The comparison counted a copy as an independent vote, ignored the records' checksums, and deleted the outvoted database at once.

## The rules, and why they are safe
| Rule | Argument |
| --- | --- |
| A member durably marks a snapshot as a copy before etcd installs it. A copy has no vote until it equals two unmarked databases, or all | Damage starts on one disk and spreads only by snapshots, so at most one unmarked database has it. Outvoting takes two. If all databases are equal, none is left to be outvoted |
| No database replaces one with fewer damaged records, and one without any replaces one with some | A checksum needs no vote. This also repairs damage that has reached two members |
| A corrupt member first makes a source the leader, and corrupt members stop one at a time | The replacement comes from the leader, and needs a running majority |
| The receiver of a snapshot has its sender scan itself, and refuses a sender with damaged records if another member has none | The scan follows the transfer, so it sees any damage that was sent and is still live. If no other member answers, the snapshot is the only way to a majority, and the absent member keeps its records |
| Replaced data stays in `rsfu-replaced` until the new database is confirmed and has no damaged record | A wrong decision under a second fault can be undone by hand |

Recording the source of each copy would confirm it sooner, but a copy of a copy then looks independent of the original. Damage outside the checksums that a snapshot has
spread to two of three members cannot be decided: nobody erases anything, and all report that they are not ready.

## Cost
Each snapshot costs its sender one more scan, and its receiver disk space for the old database. Members of the previous release neither mark nor check snapshots.

## Tests
`TestDamagedLeaderDoesNotOutvoteIntactMemberThroughSnapshot`, `TestReplacedDatabaseIsRetainedUntilThirdMemberConfirmsSnapshot` and `TestComparisonRules`.
