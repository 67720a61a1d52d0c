# Cells

**This is a design. Nothing of it is built, and no simulator has explored it.**

## The problem

One store serves a cluster, and every node watches every record. A nearly idle cluster's acknowledgements took 292 ms at p99 with 240 nodes, and it broke down at 600.
A **cell** is today's cluster, of up to about 70 nodes with its own store. Several cells should look like one service, with no central component on a join or a resume.

A room must be in exactly one cell, because its restrictions are in that cell's log. If the cell were a hash over a list of cells, two nodes with different lists would start the room twice, and the second one would admit a banned user.
So the map cannot be the authority. Each cell's store has to say what that cell may create.

## The design

A room's name hashes to one of 4,096 **shards**, a number that never changes. Every cell spans all [regions](regions.md), so the hash need not know where people are.

| Record in a cell's store | Meaning |
| --- | --- |
| `shards/N`: `generation`, and `open` or the cell that it was sent to | Only an open shard can get a new room. Each transfer raises the generation |
| `foreign/ROOM`: a cell | The room's shard is open here, but the room is still in that cell |
| `cells/NAME`: store id and URLs | The other cells. A name is bound to one store id |

A cell **has** a room if its store has the room's owner record, its log, or webhooks of it in the backlog.
A claim of a room that the cell does not have gets two more comparisons in its transaction: the shard is open, and there is no `foreign` record. That covers a first join, and a ban before the first join.

The **map** is the highest generation that a node has seen of each shard, with its cell. One node per cell copies it from the other cells in the background. It is only a hint.

| A node gets | It does |
| --- | --- |
| A resume | Routes it as today if `store_id` is its own, and otherwise redirects to that store's cell. It needs no map |
| A join or an admin call, and the shard is open here without a `foreign` record, or the cell has the room | As today |
| The same, with a `foreign` record | Redirects to that cell |
| The same otherwise | Redirects to the map's cell, with the shard's generation. A node that knows a lower one holds the request until its own map has caught up |
| A request that was redirected by a `foreign` record, for a room that it does not have | Redirects back. The first cell confirms the absence with a linearizable read there, and deletes the record |

Shards and `foreign` records are in the watched directory, so a redirect needs no store. To know whether its cell has a released room, a node would need a read.
It redirects by the map instead, and the `foreign` record sends the client back. A stalled cell therefore delays no room of another cell, even at its own URLs.

### Transferring a shard from A to B

1. A marks the shard as sent to B, with the next generation. From this revision on, A creates no room in it.
2. A lists the rooms of the shard that it has, and its own `foreign` records of it.
3. B writes a `foreign` record for each that is not in B, and then opens the shard, if its own generation is lower.

Each step can be repeated, and A repeats them until B confirms. A transfer is never canceled, because B may have opened the shard: B has to send it back.
Running rooms notice nothing. A new room of that shard waits for three store operations, or for as long as B stalls. A cell sends a few shards at a time, which bounds that.

**Adding a cell** registers its empty store, with no shard open, and transfers shards to it. It fills as lessons start.
**An existing cluster** has no shard records, which means that all are open at generation 0. It can register a second cell only once its upgrade is finalized, because older nodes claim without the comparisons.

**Retiring a cell** transfers all of its shards, and waits for its lessons to end and its backlog to empty. Restrictions would keep a room there for 48 hours, and a daily lesson forever, so a released room is **exported**:

1. A marks its log as exported, if it has no owner and no backlog. A claim of it now fails.
2. The cell with the open shard replaces the `foreign` record by the log, in one transaction that compares that record's revision.
3. A deletes the log.

A cell is removed when it has no room and no other cell's `foreign` record names it. A room that never empties has to be closed: its sessions cannot move, because epochs of two stores do not compare.

## Why a room is in one cell

1. **A shard is open in at most one cell.** B opens generation g only after A has closed g − 1, A sends g to one cell, and no cell opens a generation twice.
2. **A cell without the open shard gains no room of it,** by the first comparison. So the list of step 2 is complete, and an absence that is read afterward stays true until the shard returns there.
3. **Where the shard is open, every room that another cell has is named by a `foreign` record.** That holds when the shard opens, by 2 and because A passes on its own records.
   A record is deleted only after an absence was read, in a transaction that compares the shard's generation, so the shard has not returned meanwhile. An export replaces it only after the old log can no longer be claimed.
4. By the second comparison, no room is created while another cell has it.

No step uses the map or a clock. A stale map costs redirects, and each of them leads to a higher generation or to a `foreign` record, so they end.
A ban is never lost, because the log is deleted only when it has expired or been copied. Webhooks stay in order, because a room counts as present until its backlog is empty.

**A restored backup breaks 1,** since it can show a shard as open that was sent away later. A cell whose store was lost or restored must treat every shard as closed, and ask all other cells for their generations and rooms first.
A new cell that is started by mistake without being registered looks like a first cell. Its store id is unknown to the others, so they refuse it, but it must not be put behind the shared URL.
A node refuses a map that binds a name to another store id, or one generation to two cells. It keeps its old map, and reports both values.

## Rejected

| Alternative | Why not |
| --- | --- |
| A directory of rooms in a global store | It is on every first join, and its stall stops all cells |
| A `cell` claim in the token | Two tokens of one room can disagree, and the application would have to keep the directory |
| Consistent hashing over a configured list | It splits rooms while the nodes' lists differ |
| B asks A about every new room of a transferred shard | A stalled cell would delay another, for as long as any room is left in A |
| One cell per region | A lost region would take its rooms' logs with it |

## The seams

| Where | Change |
| --- | --- |
| `store.Claim`, in `etcdstore` and the simulator's store | The two comparisons, and the three kinds of records in `Watch`. A log's key has no shard, so step 2 scans the keys, once for a batch of shards |
| `router.routeFirstJoin` | Ask a pure `cell` package before `placeRoom`. A `redirect` already carries any URL. It needs fields for the generation and the `foreign` record, which older SDKs do not return, so put them into the URL |
| The refusal `other_store` | Becomes a redirect if the store is a known cell's |
| `requireStore` in `server/peer` | Stays. Cells call each other through a separate small API, for maps, transfers and exports. Heartbeats, votes, replicas and relays never leave a cell |
| The admin API | A call about a room goes to its cell. Lists ask all cells, and name those that did not answer. The idempotency keys of commands to absent rooms must move with their shard |
| Webhooks | `room_instance` must rise when a room's name moves to another store, so a transfer carries a lower bound. `store.lost` covers all instances up to a number, and needs the cell's name, as every webhook then does |
| A released room's snapshot | Any revision in it must be reset by an export |

Build the store's comparisons and the `cell` package first, and give the simulator two or three stores. It should check properties 1 to 4 after every step, with stale maps, crashes between the steps, and shards that return.
