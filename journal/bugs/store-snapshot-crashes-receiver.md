# One damaged byte of the leader crashed the member that received its snapshot

Found by an independent reviewer of the store's fixes, and reproduced on processes.

## Symptom
One bit of the separator in a revision key of the leader's database was inverted. A member that needed a snapshot exited with `panic: invalid separator in bucket key`.
etcd replaces the database before it reads it, and the leader's next compaction parses the same key, so one byte could cost two disks of three.

## Cause
The scan checked only the first eight bytes of a revision key, and only each key's last record. etcd parses every revision key and decodes every record when it opens a file, overwritten ones and tombstones included.

## Options
| Option | Verdict |
| --- | --- |
| Correct the separator | Not built. The damage changes the order of the keys, so bbolt may not find the key to delete it |
| Count such a record as damage, also if it is overwritten | Built. The leader transfers leadership and replaces its database |
| Refuse a snapshot in which one remains after [the repair](store-damaged-snapshot.md) | Built. It covers a sender of a57428b, and one that is the only source |

## Cost
If no other member has the leader's entries, the receiver keeps its old database and the store waits, instead of losing that database too. A member whose own compaction reaches such a key before any scan still exits, and needs an empty data directory.

## Tests
`TestDamagedRevisionKeyOfTheLeaderDoesNotStopTheSnapshotReceiver` on processes, and `TestSnapshotThatEtcdCannotOpenIsRefused`.
