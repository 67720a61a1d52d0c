# Restoring a cell

## The problem

A restored store gets a new id, so the other [cells](cells.md) no longer recognized it. The only way back was a forced removal and an empty store, which discarded every ban in the backup.
The tokens that the cell had revoked were valid again too, unless the operator replaced the token key on every node.

The backup cannot simply be served. One of its rooms may have ended since and started in another cell, and would then run twice.

## Options

| Option | Result |
| --- | --- |
| Read the restrictions from the backup, and send them as admin commands | Needs no change of the protocol. It loses messages and undelivered webhooks, restarts every restriction's 48 hours, and needs a tool with access to the store. Not built |
| Copy each log to the room's new home | A log's instance and epochs are revisions of its old store. Not built |
| Allow the restore only if the map has not changed since the backup | Still wrong for a room that started under an earlier map, and refuses just when it is needed. Not built |
| **Replace the store id in the map, and delete the outdated rooms** | Built |

## The protocol

1. Another cell proposes a forced change that replaces the cell's store id. It refuses while the old store answers.
2. The restored cell accepts that map as its first, and is **restoring**: it serves no room, and does not list its rooms for a cell that settles.
3. It makes every other cell accept the map. That fences any write that rests on an answer of the old store.
4. It asks the home of each of its rooms whether that can create the room without asking it. Then it lists the rooms of every other cell. It deletes the rooms in either answer, conditional on the revision of its maps.
5. It stops restoring, and all cells settle as after any change.

A room that is kept is in no other cell, and no other cell can create it: that would take a settlement, which needs the list that step 2 withholds, or the deletion of a foreign record, which needs this cell's answer.
A room that has not ended since the backup is never deleted, because it was in no other cell, and its home had a foreign record of it.

The map also has the time of its last forced change, and every cell refuses earlier tokens. Refusing them only in the restored cell was not enough: a room that is not in the backup may have its home elsewhere.
A node takes that time from the same read that locates the room, because its cached map can be a second old.
At first only the room's cell checked that. A client that had joined through another cell then never ended, because each redirect restarted its timer for `invalid_token`. Every node now checks before it redirects.

## Checks

The simulation restores a backup in a quarter of its seeds. 1,200 seeds made 297 restorations, which deleted 18 outdated rooms, without a room in two cells or a needless deletion.
It finds deliberate defects too rarely, so `restore_test.go` has a directed case for each rule.

| Deliberate defect | Failing seeds of 200 | Failing directed cases |
| --- | --- | --- |
| The home is not asked | 3 | 3 |
| The other cells' rooms are not listed | 2 | 1 |
| A restoring cell lists its rooms | 0 | 1 |
| A foreign record of the restored cell does not protect a room | 4 | 1 |

`TestRestoredCellKeepsTheBansOfItsBackup` restores a real disk. The time to restore a day's 360,000 rooms is not measured.
