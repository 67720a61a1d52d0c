# Cells

## The problem

One store serves a cluster, and every node watches every record. A nearly idle cluster's acknowledgements took 292 ms at p99 with 240 nodes, and it broke down at 600.
[Cells](../../docs/cells.md) make several clusters one service, with no central component on a join or a resume.

A room must be in exactly one cell, because its restrictions are in that cell's log. If the cell were only a hash over a list of cells, two nodes with different lists would start the room twice, and the second room would admit a banned user.
So a node's copy of the map only routes. Each cell's store decides what that cell may create.

## The protocol

A cell **has** a room if its store has the room's owner record or its log. The store also holds the last map that the cell has settled, the later ones that it has accepted, and a **foreign record** for each room whose home it is but which another cell has.

| Step | Rule |
| --- | --- |
| Create | The cell is the room's home in all of its maps, and has no foreign record of it. The claim's transaction compares both. That covers a ban before the first join too |
| Accept | A map lists the ids of all its versions. A cell accepts only one that extends its latest, and a new cell only one that names its store |
| Settle | Make every other cell accept the latest map. Then ask each for its rooms whose home is now here, and write their foreign records. Then drop the earlier maps. Each write compares the revision of the cell's maps |
| Delete a foreign record | After that cell has answered that it lacks the room, while this one could otherwise create it. A join does that, and a sweep of 50 records a second |
| Propose | Only the first cell does, so the versions form one sequence. It adds only an empty cell, and removes only an empty one that has accepted its weight of 0 |

Package `cell` has these steps as sequential code without state, clock or goroutine, so any node can repeat any of them. The agent and the rooms know nothing of cells: a decorator of the store adds the claim's condition, and the signaling server asks before it routes a hello.

## Why a room is in one cell

1. **At most one cell can create a room at a time.** Let A and B have settled the versions a ≤ b. A accepted b before B settled it, so b is among the maps of both, and it gives the room one home.
   If A is not in b, it was removed after it had accepted a weight of 0, or is added later and has a map after b.
2. **A cell that can create a room has a foreign record for it if another cell has it.** While it settled, all others had accepted a map in which they are not the home, so none could gain the room, and their lists were complete.
   Another cell regains that right only by settling a later map, which this cell must accept first. That changes the revision, and fails any write that rests on an earlier answer.
3. By the claim's second comparison, no room is created while another cell has it.

No step uses a clock or a node's memory. A stale map costs a redirect, and the node that a client was redirected to reads its store.
A restriction is never lost, because a log never moves, and a cell with a log or a backlog cannot be removed.

The argument has two assumptions. A cell that is removed by force has stopped, and its state is not rolled back unnoticed.
A store that the nodes know to be restored gets a new id, and its maps then count as absent. A node without the setting `cell` cannot create a room once the store's record has been written twice.

## The simulation

`go test ./internal/cell` interleaves the real steps of four stores at every call, with delays, failures before and after a write, concurrent proposals, a reused name and a lost cell. After every step, no room may be in two cells.
Without a lost cell, all must then settle, and find every room within three steps. `-seeds 2000` made 36,822 changes of the map, 1,638 removals and 60,466 creations without a violation.

| Deliberate defect | Failing seeds of 200 |
| --- | --- |
| No foreign records | 197 |
| Only the latest map decides a creation | 192 |
| A cell is recognized by its name alone | 189 |
| Any cell proposes | 127 |
| A failed call counts as an absent room | 32 |
| A cell with rooms is removed | 28 |
| Settling lists a cell before all have accepted | **0**. It needs two nodes that settle at once, of which the slower overwrites a foreign record |

It found one real defect: a delayed forced removal hit a new cell that had the lost one's name. A change now names the store too.
It models a room as present or absent. The whole-cluster simulator and the overload model still have one cell.

## Rejected

| Alternative | Why not |
| --- | --- |
| A directory of rooms in a global store | It is on every first join, and its stall stops all cells |
| A `cell` claim in the token | Two tokens of one room can disagree, and the application would have to keep the directory |
| 4,096 shards that two cells hand to each other, as in Redis Cluster | This was the first design. A change needs only those two cells, but foreign records must be passed along, and a lost store needs a second protocol that asks all cells anyway |
| The home asks the previous home about every new room | A stalled cell would delay another, for as long as any room is left there |
| A weighted hash with a logarithm | Floating point can differ between processors, and two homes would split a room |
| One cell per region | A lost region would take its rooms' logs with it |

## What remains

- **Exporting a released room** would shorten a retirement from 48 hours to that of the last lesson. Mark the log so that no claim succeeds, copy it with its messages, replace the home's foreign record by it, and delete the original.
  Its instance and the epochs in its batches are revisions of the old store.
- The first join of a room costs one linearizable read at each node of its home that it visits. A watch of the foreign records would save it. [The other reads are gone](cells-at-size.md#the-path-of-a-join).
- Settling scans the keys of all logs. [The independent check](independent-check-of-cells.md) measured that with a day's 360,000.
