# A client with media does not search, and a search has a budget

## Problem

In 22e1635 an owner whose store was 600 ms late sent `degraded`, and each of its clients then sent a `hello` to every node, although its media flowed. A search redialed six nodes twice a second, and all others every 2 s.
In the [overload model](overload-model.md), a store stall made 11,100 clients dial 300,000 times a second. Their TLS handshakes starved the votes, the permits ended, and the clients then had a reason to search.

## When an owner asks for a search

The standbys now take the rooms of an owner that has lost the store, so the first plan was never to send `degraded`. **That was wrong.** An owner can keep its permit by the votes of half of the nodes, while only the others have the store.
One of two nodes is such a half. It never hears of the takeover, and the new owner would expire every client without a standby link. The fault test `stale-owner-with-quorum` has this case.

| Option | Result |
| --- | --- |
| Ask only without a permit | Misses that case |
| Ask unless most nodes answer | Misses a store that only a minority reaches |
| Every client tries one random node every 5 s in a long outage | 9,000 handshakes a second, and no certainty within the window |
| The new owner expires nobody while the lapsed nodes could form a quorum | The class stays split, and after a real loss of half of the nodes nobody expires for 27 hours |
| **Ask without a permit, or name a node that does not answer the owner** | Chosen. Only such a node can have the room unnoticed, and dialing it costs nothing if it is dead |

In that test the clients now move after 5.7 s. Their media flows meanwhile. The SDKs of 22e1635 ignore `search_url`, so they still search everywhere in a store outage of over 5 s with a silent node.

A node that is only overloaded, and silent for 3 s in such an outage, gets a dial a second from each client, which can keep it silent until the store returns.

The same field replaces `degraded` in the test of a relocation's target that accepts no feed. Deleting that test for clients without links was tried, and undone:
the protocol still allows such clients, and two with opposite views then moved their room back and forth (`TestClientsWithoutLinksCannotMoveARoomBackAndForth`).

## The budget

A client that returns after 29 s and reaches one of 200 nodes must dial them all within 3 s. No constant pace is both that fast and cheap. The pace therefore depends on what the client knows:

- Once a node holds its `hello`, the session cannot expire, so the search is slow.
- The fast pass runs only at the end of a window that nothing has restarted, and stops at the first answer. An isolated node marks its heartbeats, because it restarts nothing.

**The cost:** a client that reaches only one of many nodes, and none of its room's four, finds it at the end of the window at the latest, instead of within 2.6 s.

The first budget still redialed the owner every 500 ms, and tried two other nodes a second, each for up to 12 s. After an outage of all clients, the pending handshakes completed at once, and the cluster never recovered.
So a silent resume now backs off to the owner once a second and another node every 2 to 3 s. To keep the return fast, a transport that works again redials the owner at once.
The same backoff for joins made a browser take 5 s instead of 3 to pass a stalled node behind its proxy, so a join keeps 500 ms.

## Gain of each step

The model with 60 nodes and 11,100 clients (`-room-scale 0.25 -slowdown 12`), one seed, with [targeted reports](reports.md) in both columns:

| | Before | Without `degraded`, and with the first budget |
| --- | --- | --- |
| The store stalls for 6 s: dials; client-seconds without media | 5,573,155; 161,403 | 0; 0 |
| 12 nodes lose the store for 3 s: the same | 183,935; 2,912 | 1,274; 0 |
| Every client switches networks: dials | 56,085 | 31,148 |
| Every client is offline for 10 s: dials; client-seconds without media | 8,954,000; 106,096 | 1,136,048; 106,130 |

That last fault with 12 nodes and 9,000 clients. The model changed between some rows, so compare only neighbors:

| Step | Dials | Client-seconds without media | Moves |
| --- | --- | --- | --- |
| The first budget | 901,335 | 85,500, and no recovery | 0 |
| Backoff, the redial when media returns, and 2 s for a returning client before a relocation | 386,295 | 15,918 | 700 |
| One long dial for all unlikely nodes together | 366,244 | 12,343 | 672 |
| The model repeats a lost SYN after 1 s, instead of delivering all when the link returns | 297,807 | 0 | 0 |

The last row is no gain of the product. It shows that the margin is small: on a network that buffers the SYNs, five handshakes for each client still starve a node with 1.3 spare cores for about 4 s.
The node has since got a [limit on its concurrent handshakes](tls-handshake-gate.md).

Two guesses about those moves were wrong. Neither a longer delay for clients whose packets still arrive, nor deleting the relocation by an owner without the store, changed one figure.
Both stayed. The first keeps a slow client from moving a room that others reach, and the second is a rule less.

**The final pass is still too expensive for a mass return.** If all 45,000 clients return after 29.5 s, they make 5.5 million connections, and nobody has media for 9 s. No session is lost.
Pausing the pass while the owner has a `hello` was built, and saved 1.4% of the connections at an eighth of the size, so it was removed. Most of them are SYNs from before the return.
Those figures precede the limit on handshakes. At an eighth of the size, the client-seconds without media were 13,196 before it, and 9,149 at 323f0e2, which has it.

A join that waits at its owner no longer redials the node that has redirected it. In `store-stall-joins` at that size, this lowered the connections from 3,435 to 2,541.

## On real processes

Three runs of each commit in turn, on an idle machine with 32 cores, without TLS. The new commits also have the other changes since 22e1635, such as the cheaper votes.

| | 22e1635 | b68c272 or 68ebd05 |
| --- | --- | --- |
| `everyone-reconnects`: takeovers among 69 rooms | 21, 9, 19 | 0, 0, 0 |
| The same: p99 of the restore after 10 s offline, ms | 2,651; 1,790; 1,490 | 536; 552; 463 |
| The same: p99 of the restore after a network switch, ms | 635; 404; 378 | 465; 413; 407 |
| `store-stall`: moves | 269, 420, 386 | 0, 0, 0 |
| The same: packets lost | 3,068; 39,870; 33,834 | 0, 0, 0 |
| The same: the nodes' highest memory, from about 900 or 960 MiB | 4,229; 7,600; 7,827 | 1,016; 1,015; 1,014 |
| The same: the nodes' CPU time in the busiest second, over the steady one | Not reported | 1.35, 1.22, 1.31 |

With the SDK of 22e1635 and the new nodes, `store-stall` also had no move and no loss in three runs. That release's load tool could not audit the new store.

## A join that times out in a store pause

The owner answered the join with `retry`, so the client suspected it and left the join at other nodes. A canceled join waits for their replies, up to 5 s, before it dials again.
When the store returned, their reports looked like a client that could not reach the owner. The SDKs no longer suspect a node that answers with an epoch. For released SDKs, an owner ignores waiting joins for 6 s after a stalled commit.

| `TestJoinThatTimesOutInAStorePauseDoesNotMoveItsRoom`, runs in which the room moved | SDK of 22e1635 | New SDK |
| --- | --- | --- |
| Node of 22e1635 | 4 of 4 | Not run |
| New node without that rule | 4 of 4 | 0 of 4 |
| New node | 0 of 4 | 0 of 4 |
