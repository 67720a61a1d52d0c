# Stopping an owner that has lost the store

## Problem
The fence stops a stale owner's writes, but not its sockets, and it learned of a claim only from its watch. In `tests/admin/partition_test.go`, two clients reach only an owner
without the store, while two others move the room. After a confirmed mute, the classmate received 25 of the student's next 25 packets.

## Options
1. **Stop forwarding when the lease lapses.** It also covers an isolated node, but a store outage would then silence every room.
2. **Stop unless a majority of nodes answers.** It needs a membership that is agreed without the store, and would silence the surviving zone of two, or one of two nodes.
3. **The claimer tells the previous owner, and holds moderations until that has stopped.** It fails if the one call is lost.
4. **A node whose renewals fail asks its peers.** It needs only outgoing calls and repeats by itself, but is not ordered with the confirmation.

3 and 4 were built, as one request in which both sides merge owner records by store revision. Each real-process test blocks one direction of the peer links, so each
mechanism passes alone. The claimer does not call an owner that it claimed for a crash, and only moderations wait, so a restore waits for nothing new. Restore times were not measured for this change alone.

## Details that were not obvious
- `RoomStopped` cannot confirm the stop. It waits for the write in flight, which never resolves without the store. The owner reports `ForwardingStopped` separately.
- Revisions of a lost store are not comparable with those of its replacement, and a high one would stop a healthy room. A node therefore merges only requests that
  name its incarnation, which changes with the store.
- Returning the previous owner from the claim's transaction would be exact, but a hedged duplicate that answers first sees only the new record. The claimer takes the
  predecessors from its cache instead, and reads the record before it accepts a handover of an epoch that it has not seen.
- A node that started after an owner lost its room does not know that predecessor. It matters only if the intermediate claimer failed before its call, and option 4 covers it.

With the hold on moderations removed, the simulator's check of earlier owners' tables failed in 6 of 400 seeds.

## Replaced
Options 3 and 4 left an isolated or paused owner forwarding. [A permit](forwarding-permit.md) now builds option 2 on top of them, and the predecessor lists are gone.
