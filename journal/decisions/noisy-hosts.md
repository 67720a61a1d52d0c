# Hosts that stop their nodes

## Problem
A silence of 260 ms moved all of a node's rooms, without a budget, because it cannot be told from a failure. In the model's `noisy-hosts`, every node stops for 50 to 350 ms, every 1 to 6 s, and rooms moved for as long as that lasted.

## Options

| Option | Result |
| --- | --- |
| A longer timeout for all | Not built. Every real pause and lost host would take that much longer |
| A timeout that each detector learns from a node's silences | Not built. It would learn `slow-node-350-50`, and leave the rooms on a node that runs an eighth of the time |
| A budget for suspicions | Not built. A lost zone needs 2,000 moves at once |
| A longer timeout after any move | Not built. It also delays the second of two real failures |
| **A longer timeout after a move whose cause was a stall** | Chosen. The node that was stopped knows that, and publishes it in its existing flag. Every node sees a room's previous owner in its watch, so there is no new message or timer |

## What each rule gains
60 nodes with 840 rooms and 7,260 clients, seed 1, 20 s. These are the model's counts.

| Rule, each added to the previous | Moves | Repeated | Client connections | Client-seconds without media |
| --- | --- | --- | --- | --- |
| None | 1,697 | 909 | 16,881 | 632 |
| One stall that costs a room makes a node stalling; a room that has left one waits longer, and so does a stalling owner's room without a steady standby | Over 644 | 12 | 20,160 | 285 |
| Standbys stay once a quarter of the nodes are stalling, and first moves wait too; clients' reports respect the timeout | 331 | 1 | 4,196 | 147 |
| A rebalanced room waits longer while any node is stalling | 330 | 0 | 4,184 | 147 |

We expected the first rule to lower the connections. It raised them: each node that became stalling lost its standbys to the remaining ones, which then became stalling too.

Seeds 1 to 3 have no repeated move, on 30 and on 60 nodes.

## What remains
The first stop of a node that has been steady still moves its rooms, as a failure must. A stop of over 440 ms moves a room a second time if its new owner has shown no stall yet, and one of over 840 ms always does.
