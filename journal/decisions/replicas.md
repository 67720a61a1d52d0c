# Replicas: media that does not wait for ownership

## Problem
Only a room's owner could negotiate and forward. Media therefore waited for four steps in series: detection, a claim in the store, an SDP exchange over TCP, and a keyframe.
On the field load the p99 was 1.1 s after a crash, 1.5 s after a pause and 2.8 s after a host loss, and nothing came back while the store was down. The same rule forced a planned
move to freeze the old owner's table and to hold changes for up to 2 s.

## Options
1. **The control design:** node-to-node detection, and the standby claims on suspicion. It is built and measured in [failure-detection.md](failure-detection.md), which names its commit.
   It does not negotiate uplinks in advance. It still waits for the store and for SDP.
2. **Replicas:** the standby follows the log, negotiates everything, and forwards before it owns. Kept; the figures are at the end.

Sending all media to both replicas and sharing SRTP keys were not built. The first doubles a phone's uplink, and the second can reuse an AES-GCM nonce.

## Decisions within the design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where is the replica set recorded? | Nowhere durable. The owner names a standby in its feed, with a number per epoch | In the log: it needs a new stored field, and so finalization. Its two uses have cheaper answers, below |
| How is moderation confirmed when the standby does not answer? | The owner claims its own room again. The existing rule for earlier epochs then covers that replica | Adding (epoch, index) to the votes for a permit: a second safety argument beside the first |
| What stops a standby that was replaced but does not know it? | Nothing. Its claim loads the log, so it costs at most a cold move. The owner releases it as soon as it answers again, and it ends after 10 s without a feed | A claim conditional on the naming needs the naming in the store |
| How does a standby close a gap? | The owner sends a snapshot | Reading the log from the store: more load, and impossible in an outage |
| Does a standby send events? | No. At its promotion it replays from the link's last ping | Events on both links double the signaling traffic. The price is that an offer can name a track before its event |
| How does the client learn of a promotion? | A second `welcome` on the same connection | A resume on that connection costs a round trip |
| Does a planned move activate before the claim? | No, the claim activates | A separate step adds a state and gains nothing, because the old owner is alive |
| Is a leaving replica fed? | No. It has a deadline of at most 2 s, which the engine enforces, and clients filter its packets by their roster | Feeding it would shorten a confirmation after a move by up to 2 s |

The per-room deadline in the engine also removed an open fault: a stuck room no longer withholds the whole node's permit.

## What went wrong
An independent review found the first four by reading. The simulator found the others.

1. **Other nodes raced the activated standby for the claim** when the store returned, so a room that had media again moved cold. The first fix stopped the client's search while a standby
   served it. Seed 4198 showed why that is wrong: if only the standby lacks the store, changes wait forever. Now other nodes claim only 1.2 s after the store is back.
2. **A claim whose reply was lost** retired the very replica that had won. It now claims again at once and keeps its links.
3. **A wrong suspicion during a store outage** would cut off clients with one link until the store returned. A standby without the store now waits for the clients' reports if the room has such a client.
   That alone left rooms with fewer than two linked clients without media (181 of 32,000 seeds failed, most for this reason), so a silence of 1.5 s with one witness activates too.
4. **One phone could move a room**, because its reports of silence queue during a radio stall and arrive afterward. Two reports are now the minimum.
5. **Merged offers lost packets in a planned move** (seed 2220). A subscription that waited 500 ms on the standby's link was missing when the publishers switched. The standby stops merging when the handover request arrives.
6. **A wrong activation showed a joining client as `reconnecting`** (seed 1308). A new owner now waits 3 s instead of 1 s before it marks an inherited session.
7. **A draining node dropped its standbys by itself,** and after an undrain took a handover whose links were gone (seed 489). Now only the owners release them,
   and a released standby keeps its links for up to 2 s in case it is named again (seeds 23065 and 72837).
8. **An activation on the media path showed `reconnecting`** in 9 of 100,000 seeds. The client dated its last service by the idle link's last heartbeat, which was almost a second old.
9. **Seed 73931 expired a session** whose client reached only a node that had restarted and had not received its first update from the store. Such a node is not ready and knows no owner.
   The simulator now counts it as still starting. Registering it earlier would make other nodes send it rooms.
10. **A client reported a link as ready whose replica had just stopped** (seed 70934). The target now also waits for missing links, which costs a room with a client of the release 1 s before its move.
11. **Sequence numbers jumped by 149** when a track returned to an earlier link. The independent harness found it. That link had kept numbering packets while the client could not reach it. The Go SDK now closes such a gap.
12. **Timestamps advanced by 3.3 s across a gap of 5 s** in the next run of the harness. Four packets in the gap were numbered but never delivered, so the likely cause is that packets which the SDK drops
    still dated the timeline. They no longer reach the splicer. The history does not record them, so that cause is inferred.

## Do the checks notice?
Each change below was made to the source, and 150 seeds were run.

| Change | Seeds that fail |
| --- | --- |
| A standby does not apply batches to its table | 104 |
| Moderation is confirmed without the standby, which then ignores a mute | 20 |
| A node does not report its retiring replicas | 3 |
| Other nodes do not give the standby a head start | 8 |

The simulator has no packets, so a client that sends on both links is caught by the load tool's checker instead.

## Size
| | Before (a57428b) | With replicas, before the relay |
| --- | --- | --- |
| Lines in the room, the agent, the client's state machine, `client` and `protocol` | 9,005 | 9,955, without the detector |
| Move mechanisms | 3: standby promotion, the three-phase handover, the cold resume | 2: activation with a claim, and the cold resume |
| Timers | | 13 removed and 18 added |

The frozen table, the holds, the handover phases, the standby's ticket, SDP reset and withdrawal, and the client's three kinds of transport are gone.
The number of timers was meant to fall, and did not. Five of the new ones belong to the feed.

## Figures
Restore time of all media at the field load, as p50; p99 in ms. The replicas' column pools five runs on f5a533a; docs/performance.md has the method and the alternating runs.
The columns were measured at different times, with different seeds.

| Fault | Release (7e82ea8) | Control: the detector alone (2f04c5d) | Replicas |
| --- | --- | --- | --- |
| Crash | 384; 1,107 | 305; 1,038 | 194; 396 |
| Pause | 714; 1,483 | 383; 1,296 | 260; 467 |
| Host lost with the store's leader | 2,206; 2,843 | 873; 1,536 | 259; 460 |
| Crash while the store is down | Until the store returns | Not measured | 306; 504 |

The detector alone gains most of the median, and replicas gain the tail, so replicas stay. Their CPU time, memory and idle traffic have not been compared with the control.
They have a measured cost in Chromium, where the median freeze rose from 67 to 116 ms for a planned restart and from 83 to 99 ms for a crash, while that of a pause fell from 533 to 141 ms.
On loopback, `reference-crash` has a p99 of 178 ms over three runs, against the release's 200 ms and a target of 110. An earlier run with a lagging load generator gave 245 ms. Neither has been profiled.
