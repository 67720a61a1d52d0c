# A member's restart sent another member a needless snapshot

Found while retesting [the election that follows a restart](store-late-acknowledgement.md): 8 of 30 restarts, with 15 clusters on 2 cores.

## Cause
Raft answers an append or a heartbeat of an earlier term with an acknowledgement of index 0. A leader that has succeeded itself takes that for the answer to its first probe, and continues at index 1, which is compacted.
The follower received and saved the whole database, and its sender scanned itself, before Raft ignored the snapshot.

## Options
| Option | Verdict |
| --- | --- |
| Drop the acknowledgement | etcd's streams have no hook |
| Save an empty file | It could replace an accepted snapshot of the same index that etcd has not installed yet |
| Refuse the request after its Raft message | **Chosen** |

## Fix
The message precedes the database. If its index is committed, the receiver passes it to Raft, which answers with the commit index, and ends the request. Without that answer, a leader that has no other acknowledgement would send the snapshot again.
The snapshot can be ahead of the follower for a moment, so the receiver repeats the check after each MiB.

## Cost
The leader still starts the request, fills the socket buffer, and counts a failed snapshot. A small database can arrive before the entries, and is then installed like any snapshot, as in 1 of 25 restarts on an overloaded machine.

## Tests
`TestObsoleteSnapshotIsRefusedBeforeItsTransfer` on processes, and `TestTransferEndsOnceItsSnapshotIsObsolete`.
