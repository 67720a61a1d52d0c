# Reports of waiting sessions go only to their owner

## Problem

A session must not expire while its client waits at a node that cannot call the owner. In 22e1635 such a node put its waiting sessions into its node record, which every node watches.
Without the store it sent them to every peer. Each peer passed the whole report to every owner in it, and copied it into its own record. Every agent decoded all records twice a second.

At [the peak](peak-with-media.md) the store sent 421 MB/s instead of 15. With 1,000 sessions in each record, one step of the agent took 323 ms, so the nodes stalled and more clients waited.

## Options

Only the last one was built.

| Option | Result |
| --- | --- |
| A flag in the record, on which all owners suspend expiry | With a time limit, a client that waits longer expires. Without one, a single blocked page or a resume with an invented secret stops every expiry in the cluster |
| A Bloom filter of the sessions in the record | It has a fixed size, but every node still gets it, and each false positive restarts a resume window |
| At most 64 sessions in the record, in turn | No change of the store. It sends 28 MB/s at 60 nodes in the worst case, and passes only 1,900 sessions in one window |
| Calls through intermediaries alone | An owner that reaches only the store gets no report |
| A key for each room, which the expiry's transaction compares | One write for each room, and a key that somebody must delete when the room ends |
| **A key for each pair of sender and owner, and calls through two intermediaries** | Chosen |

The owner reads its keys twice a second, and deletes those that it has read. A new report replaces the sender's unread one, so nothing queues. The keys of a node are deleted with its record.
Polling costs 120 empty reads a second at 60 nodes, beside 600 renewals. A second watch would cost nothing while idle, but it would need its own test for lag. A read that has not succeeded for 2 s is that test here.

A node without the store does not know which peer has a path, so it takes them in turn, and all within half a resume window. An intermediary merges reports into its own table and sends each owner only its rooms.
Replies from intermediaries would find the one useful intermediary no sooner. Votes do: each says whether its node has the store, and the last such node is one of the intermediaries. The turns remain, because a quorum need not include it.
**The cost:** a client that returns in the last seconds of its window, to a node with neither the store nor a path to the owner, can now expire if none of that node's voters has the store and the first few intermediaries have no path. The broadcast reached all of them at once.

That weakened a promise, so such a node now first sends every node a notice, which names only the silent owners. The owner then defers every expiry for as long as the turns take. Absence still counts meanwhile: pausing it made `left` 18 s late in the simulator.
This is the flag of the first option, but addressed and bounded: it needs a node without the store that cannot call that owner, and a session that has just begun to wait.
Sending the new sessions themselves to every node would have been simpler, but is the broadcast again.

## Gain by itself

The [overload model](overload-model.md) as of c2665db, with `-room-scale 0.25 -slowdown 12`: 60 nodes and 11,100 clients, one seed. Clients still search in both columns.

| | Before | With targeted reports |
| --- | --- | --- |
| 12 nodes lose the store for 3 s: client-seconds without media | 118,160, and no recovery | 2,912 |
| The same: longest step of an agent | 277 ms | 2.4 ms |
| The same: bytes of the watch; of all node records at their largest | 515 MB; 6.4 MB | 8.4 MB; 27 kB |
| The same: other bytes of the store | 12.5 MB | 235 MB |
| The whole store stalls for 6 s: client-seconds without media | 161,510 | 161,403 |

The last row needs [the other change](search-budget.md), because the clients' TLS handshakes alone saturate the nodes. The 235 MB were reports for clients that should not have searched.
Since then a hash in a stored report takes 47 bytes instead of about 115, and a report ends after 2 s instead of 3.

A step of an agent that holds 2,000 hellos takes 0.8 ms, and 12 ms at the 16,384 that a node admits (`BenchmarkStepWithHeldHellos`, on a busy machine). A lower limit would only let fewer invented resumes exclude the real ones.

## What remains in node records

- **Reports for nodes of 22e1635,** which read nothing else. A mixed cluster can therefore still overload as that release does, in proportion to the rooms on such nodes.
- **Canceled joins,** at most 64 in 3 kB. A late join can arrive at any node, and create its room there. A key for each room, read in the claim, would need an expiry for keys that anyone can cause.
  A key for each sender, read at every creation, would send more than the record does. All 60 records at their limit, and rewritten every second, come to 11 MB/s.
