# etcd, a renewed record as the lease, and takeover on a client's request

## Problem
A node with 800 participants fails, and all must be back within 2 s, while a paused owner that wakes up must not be able to change anything.

## What was known before building
From small programs on a 32-core and a 2-core virtual machine, and from etcd's source:

| Fact | Figure |
| --- | --- |
| One fenced etcd 3.7.4 commit, three members | 1.6 to 4 ms |
| Claiming and loading 128 rooms | 22 ms on 32 cores, 59 to 158 ms on 2 |
| An etcd lease requested for 1 s is seen deleted after | 2.0 to 2.5 s (the minimum TTL is 2 s, and the scan runs every 500 ms) |
| After a leader change, every etcd lease restarts at | TTL + 1 s, a dead holder's too |
| LiveKit 1.13.11, kill to all media for 269 participants | p99 5.1 to 9.2 s, and everyone rejoins under a new id |

## Options
1. **Our own consensus among the nodes.** No extra process, but the hardest code in the system would be ours. Rejected without a trial.
2. **etcd's TTL leases.** Expiry alone uses the whole 2 s. A renewal also bypasses the Raft log, so it does not prove that the holder can write.
3. **A plain key, rewritten every 100 ms.** The claim tests `mod_revision(lease) < R`, where R is the claimer's own renewal from 400 ms
   ago. No clocks are compared, and a store stall stops R too. It costs 10 writes a second per node and needs compaction. Chosen.

For who starts a takeover:
1. **Any node that sees a lapsed lease.** One late renewal would move 126 rooms whose clients are fine.
2. **The node to which a client turns.** It needs two independent signals, and the room lands where its clients already are. Chosen. A
   sweep covers rooms for which nobody asks.

Neither choice affects safety, which comes from comparing the epoch in every write.

## Details that differ from the paper design
- **The lease list is read before a claim.** A transaction that contains a put goes through Raft even when its comparison fails, so polling with
  claims would cost 126 rooms × 3 nodes × 10 writes a second during every false suspicion. One linearizable read per node serves all rooms.
  The limit R is computed when that read is requested: with a limit from after the read, a healthy lease would look lapsed.
- **The owner record carries the owner's addresses.** Joining it with the node record would fail for a node whose record has been swept.
- **One peer call is both the crash probe and the report of waiting sessions.** A handover request has no reply: the owner sees the claim in its watch.
- **Rendezvous hashing instead of two random nodes.** It is as uniform, needs no randomness in the pure package, makes racing first joins pick
  the same two candidates, and gives all clients of a room the same first fallback.
- **Whether the other clients reach a node** is asked by naming it as their urgent standby, which clients without a standby obey too.
