# An earlier owner forwarded past a moderation's 200

Found by the independent tester of the recorded histories, by the simulator and by a review.

## Symptom
One isolated node of three forwarded up to 400 of a banned student's 400 packets after the 200. The manual admitted more cases: an isolated half after 10 minutes,
a node behind a rejecting firewall, a reused URL, and a room that was created again.

## Cause
The owner took a node for stopped without evidence. Besides, a node that saw its own sweep computed its quorum without itself, and still counted its own vote.

## Options
1. **End every permit 9 minutes after the last verification in the store.** It makes the 10 minutes true, and ends all calls in a long store outage.
2. **A strict majority.** It stops the survivor of two nodes, and does nothing for a cluster of one.
3. **Evidence from clients.** An expired session may be the one that still listens at the old node, and the room that knew it can be deleted.
4. **One rule: a node runs until its record is deleted, and only evidence deletes it.** Built.

## Fix
A refusal, a reused URL, 10 minutes and a renewal after the room's creation no longer count. A record is deleted by its own node at exit, by an operator, by a successor that holds
the same socket in the same boot or runs in a later boot of the same machine, or by the sweeper when the node can be in no quorum. For the last case, nodes exchange no vote with a
swept node, and each publishes the last sweep that it has seen. Votes extend a permit for 24 hours, so that any other record can go after 27.

A node without the store starts a standby only after a vote that named its room. Its earlier votes say nothing about a room that a stale owner feeds to it afterward.

## Cost
After half of the nodes or more have crashed, every moderation is `unconfirmed` until they restart on their machines or `rsfu node remove` is run. That includes one crashed
node of two, and a container that restarts with a new network namespace and a new copy of the key file. The first moderation of every room calls every node. A swept node forwards nothing until it reaches the store.
Nodes of the previous release do not follow the rule. Two machines with one `/etc/machine-id` and one URL are taken for one.

## Tests
`internal/cluster/quorum_test.go` and `confirmation_test.go`; `tests/admin/lostnode_test.go`.
