# The cost of votes and of calls between nodes

## Problem

A node without the store sent the owner records of all its replicas to every other node: 44 kB and 0.9 ms of JSON per call, up to 590 times a second while too few answered. Each call that timed out closed its connection, and concurrent calls opened one each.
At [the peak](peak-with-media.md), nodes logged 80,791 failed TLS handshakes.

## What a vote must show

The voter knows of no later claim for any room that the asking node forwards.

| Option | Judgment |
| --- | --- |
| A hash and an epoch per room | 4 kB, and an index by hash in every directory |
| A digest of the rooms, with a full list when either side has changed | Needs state per pair, and changes with every new room in the cluster |
| **The revision of the asking node's watch. The voter lists what it knows beyond it** | No state per pair, and it covers all rooms. When the whole store stalls, the list is empty or short |

If the list would exceed 64 records, or the voter is of 22e1635, the reply says so by a missing flag, and the request is repeated with the rooms.

A node asks a quorum once per 600 ms, and everyone if its last verification is 900 ms old. We first chose that quorum by a hash. The simulator then failed seed 9 of its lost claim replies: the watch had delivered a claim only to the old owner, and the claimer, which did not ask that node, learned of its own claim too late.
The nodes that share a room are therefore always asked.

`store-stall` (20 nodes, 974 people, no TLS) on 32 cores, three runs each, with the clients' search already removed. The second column also has the agent's inbox and another change that raised the steady CPU time.

| | Before | After |
| --- | --- | --- |
| Peer traffic, peak per second | 5,400 to 5,570 kB | 471 to 481 kB |
| Peer dials, peak per second | 294 to 345 | 144 to 174 |
| Nodes' CPU time: steady; peak, in ms per second | 2,405 to 2,550; 4,260 to 4,640 | 3,065 to 3,350; 3,910 to 4,480 |
| The agents' longest step, by histogram bucket | 25 to 50 ms | 5 to 10 ms |
| Moves; lost packets | 0; 0 | 0; 0 |

## Connections

With TLS, Go's HTTP/2 does everything: one connection per class of calls, a canceled call resets only its stream, and ALPN falls back to HTTP/1.1 for a node of 22e1635.
Without TLS there is no such negotiation, and no handshake to save, so those calls stay on at most four HTTP/1.1 connections for control and one for feeds.

Two resets in a row used to show a crash, although both could come from idle connections that a firewall had forgotten. Now only a reset of a new connection counts, and with TLS only before the end of its handshake, because a server that refuses a client certificate resets it afterward.
A refusal starts no backoff, because a remembered refusal would make a restarted node look crashed.

The first round of votes in a store stall still opens a connection to half of the nodes: 1,740 in a cluster of 60, about 45 ms of CPU time per node. Keeping all 3,540 open would cost a ping per second each.

## The inbox

The agent's inbox keeps only the newest feed, vote and probe of each sender, and gives a step at most 256 hellos and reported rooms. In the model it gains nothing by itself once the reports are addressed to their owners: the longest step of its faults is under 6 ms. It bounds the damage of the next source of load.
