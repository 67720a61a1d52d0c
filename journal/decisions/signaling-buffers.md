# Bounding what a node holds for its clients

## Problem
A connection's queue was limited to 2,048 messages of any size, and writes had no deadline. Clients that sent large offers and did not read the answers
exhausted a node of 1 GiB. Input had the same defect: nothing limited a room's inbox, or the time for which a message could stay incomplete.

## Options
1. **Encode when queueing, and count frames.** It is exact, but moves JSON and compression to the room's goroutine. Not built.
2. **Estimate when queueing.** SDP is most of the size. The encoded frame is charged too while it is written. Built.
3. **At the node's limit, refuse the next message.** That closes whichever client is next, usually a healthy one. The node instead closes unauthenticated
   connections and then the largest holders, until a quarter of the budget is free.

Queued events are not charged by their size. They share the room's log, and a charge would close clients that replay 100,000 of them.
Input is not dropped: the reader pauses until the room has dequeued what it delivered.

## Result
`TestClientsThatReadSlowlyOrNeverStayWithinAMemoryLimit` runs 21 such clients against `RLIMIT_DATA` of 1 GiB. The previous release's node exits with
status 2. This one peaked at 172 MiB of RSS in one run.

The first version of that test only repeated one offer id, and the previous release passed it. Repeated replies share one SDP string, so the clients need new ids.
