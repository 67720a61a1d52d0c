# An independent check of cells

A model that had written none of [this code](cells.md) read it against the safety argument, and ran real processes on 7 cores of a busy machine, with one member in each store.
It found no gap in the argument. The runs were made with temporary programs, and only the tests of the fixes are kept.

## What held

| Promise | Run |
| --- | --- |
| Cells work with mutual TLS | The manual's steps on the files of `deploy/`, during a lesson: `cell init`, a rolling restart, `cell add`, `cell retire`, forwarded bans and redirected joins |
| A room is in one cell, and keeps its bans | Two runs of 35 s with 3 cells of 2 nodes, 191 changes of the weights, and 30 pauses or kills of a node or a store. Each of 686 rooms got a join and a ban at once, through random nodes. No log was in two stores, and all 676 acknowledged bans held, at once and at the end |
| A retired cell loses no webhook | The backend failed from before a lesson until after its end. All 7 webhooks then arrived in order |
| A restored cell admits nobody | Joins waited, the backend got `store.lost`, and commands named both store ids |

## What was wrong

| Defect | Fix |
| --- | --- |
| A cell with a restored store accepted `rsfu cell init`, which its error message suggested for the first cell. It then created a room whose home was another cell | A node refuses that for 5 minutes after a call from a cell that has it with another store. The restored record cannot decide: an empty store has none, and the other cells may be lost too |
| A redirect to another cell counts as a placement, so the token's `region` was ignored for 4 of 4 rooms and its `node` for 2 of 4. By the code, a saturated node would also refuse such a room while others had capacity | The redirect follows both claims, and avoids a node that is full or overloaded |
| A cell stalled while a third was added, and a lesson in the healthy one admitted nobody for 8 s, when the run ended. Its unsettled home asked the stalled cell first, which used up each join's timeout | It asks the room's earlier homes first. The join took 69 ms |
| With 360,000 log keys, new rooms waited for 11.2 to 17.3 s, while 3,600 transactions ran one after another | 16 run at once: 4.1 to 5.4 s. Three runs each |

## What remains

- A lost cell's restrictions could not be recovered from a backup. [A restored cell](restored-cell.md) now keeps them.
- A node that no other cell has reached still accepts a mistaken `rsfu cell init`.
- A home whose store stalls for over 1 s passes a join to its agent, which holds it for 5 s even if the room is in another cell. A stall of 2 s delayed such a join by 6.2 s.
- A redirect between cells does not compare the loads of two nodes, as a placement does.
- A failed write restarts the settling. By calculation, 360,000 rooms take about a minute if each write takes 250 ms.
