# An independent check of moving transports, groups, large rooms, regions and cells

A model that had written none of this code listed what the documents promise, and checked real processes against that. All runs shared 7 cores of a machine whose load average was 30 to 100.

## Method

The checker sees only what the Go SDK delivers, and the SDK drops much that a node must not send. So [`tests/promises`](../../tests/promises/README.md) got an audit of the wire, which shares no code with the nodes or the checker.
It decrypts every datagram of the run's own clients with pion, and has its own model of who may receive what. The committed audit takes the keys from the mirror messages. These runs also took them from the client's handshake, through a build overlay, so they cover transports that do not move.

The harness also got regions, an upgrade with a rollback, an operator, lossy links, simulcast and a camera of 1,000 packets a second. The rows marked † used throwaway programs on the public SDK and the admin API.

Seeds 101 to 127 ran for 60 to 300 s each, on 3 to 6 nodes, while the features were still changing. Seeds 131 to 135 then ran at three commits. The audit decrypted over 27 million media packets.

## Promises and results

| Promise | Method | Result |
| --- | --- | --- |
| No two datagrams share a key and a nonce | The audit, with owners and standbys that are killed, paused and woken, cut off, drained or upgraded | Held |
| The same after a restore of the store † | All members return to a disk from before the standby's claim, and the paused owner wakes first. Seed 115 had 7 restores | Held. In the restores whose logs were read, the owner noticed the restore, so the client's vote never had to decide |
| One sequence number has one content, and one SSRC one track | The audit, also of the packets that a woken owner sends to a closed socket | Held |
| No packet is delivered twice, or under another track or identity | The audit, and check 8 with hedged audio | Held |
| A Go application sees continuous sequence numbers | Check 8 | **Failed**, and is fixed |
| No media passes a confirmed mute, ban, removal, grant or assignment, or an earlier unsubscribe | The audit, also through relays and in rooms of 54 to 120 | Held |
| A new member of a group gets nothing that was said before | The audit | Held |
| Nobody reads another group, or learns who speaks there † | Every signaling message and history page of six clients, with forged audiences, through pauses, drains and the loss of both replicas, with both failover designs. Checks 24 and 27 in the runs | Held |
| A confirmed assignment holds when the class joins † | Assignments of an empty room, a crash of all nodes, and the room's release | Held, but **failed** for an assignment that changed nothing. That is fixed |
| The limits of a large room give their errors and lose nothing † | 280 simultaneous joins while the owner is killed; 1,000 tracks; attributes and unsubscribes beyond the roster's size; then grants, 250 mutes, 20 reloads and the loss of both replicas. Once with identities of 234 bytes | Exactly 250 and 800 were admitted, each refusal had its documented code, and all 250 rosters were unchanged afterward |
| A lost region loses no acknowledged change and shows no `left` | Checks 4, 9 and 10, while a region is killed, paused or cut off, with 3 and 5 members, also beside other faults and during an upgrade | Held |
| A planned move loses nothing | An operator's moves and drains, which the history does not record as faults. Relief on nodes with `--capacity 3000`, and returns to a region | Held |
| A quality record matches the events † | The `participant.left` webhooks of 398 sessions against their events: duration, reconnects, sums, round trip and loss | Held. One session on a lossless link had 7% `downlink_loss` over 12 s with two moves |
| A reduced camera returns to its bitrate † | 16 Go publishers that follow `SendLimit`, on a node whose link carries about three quarters of them. Then the limit ends, or the node is killed, with both failover designs | Held: full bitrate within 8 s of the limit's end, and one pause in three runs |
| An upgrade from 0.3.0 and a rollback keep every session | Both, and a second upgrade, beside other faults. Then messages, attributes, groups and recorders. Also with regions, and with a room of 56 | Held |
| A room is in one cell, and keeps its bans and groups † | 3 cells of 3 nodes. 161 rooms started with three joins, a ban and an assignment at once, through random nodes, beside 59 changes of the weights and 22 faults of nodes and stores. Then 30 idle rooms, most of them released, got another home | Held |
| Recordings, messages and moderation work on moving transports | `tests/recording`, `tests/messages` and `tests/admin` with `--moving-transport` on every node | Passed |

## What was wrong

| Find | Evidence | Fix |
| --- | --- | --- |
| **An unchanged assignment of an empty room did not postpone the expiry of its groups.** A backend that assigned the same groups 59 minutes after the previous lesson got 200, and two minutes later everyone heard everyone | From reading, then `TestUnchangedAssignmentOfAnEmptyRoomLastsAnHourToo` | Such a command has an event, which sends no webhook |
| **The Go SDK passed a node's skipped numbers to the application.** On a moving transport, two consecutive packets were 16,300 numbers apart | 17 reported violations of check 8 in four runs. `TestNumbersThatANodeSkipsDoNotReachTheApplication` | The splicer omits a gap that is too long for any repair. A browser still sees it |
| The SDK's trace reported a transport as closed, and then an offer on it | Check 16, when a welcome preceded `move` | The trace reports the move first |

## Failures that remain

None of these lost an acknowledged change or leaked media.

| Seed | Violation | Cause |
| --- | --- | --- |
| 126 | Check 3: an owner only after 14.7 s | A region and the owner were killed, and the standby lost the store just after its claim. The other nodes still redirected to it 7 s later, when the whole store stopped for 7 s more. This is O42, which was [explained later](../bugs/no-owner-after-overlapping-faults.md) |
| 127 | Check 3: served after 5.3 and 6.5 s | The owner's signaling port was blocked, and within 1.3 s another node was paused or isolated. The client waited for that node. This is O42 too |
| 131, 133 and 135 at 86c5874e | Checks 3 and 8, including one packet that was recorded after its client's leave | The three clusters and their test processes stalled in the same 17 s. That packet had been sent 7 s before the leave, and its callback was presumably in progress |
| 135 at 936cf83f | Check 8: 36 violations. The listed ones are gaps of up to 4.4 s in one microphone, in a room of 56 | Five clusters shared the cores. The owner reported an overload at that moment, packets were over 1 s late, and the pause that was examined was announced after the checker's margin |

## The last check

At 715974ef, after the last fix, these five runs had no violation, and neither had the programs for cells, for the limits of a large room and for the signaling of groups. Each run had `-groups -wire`. The last one ran after the others, so that its node had the CPU time.

| Seed | Further flags | `-faults` |
| --- | --- | --- |
| 131 | `-duration 150s -nodes 4 -largest-room 7 -fast-camera -loss 0.03 -hedged-audio -operator -node-flags=--moving-transport` | Kills, pauses and restarts of owners and standbys, cuts between them, and the operator |
| 132 | `-duration 150s -nodes 5 -rooms 4 -largest-room 8 -recorders -relays -simulcast` | All |
| 133 | `-duration 150s -nodes 6 -regions 3 -largest-room 7 -operator` | Regions, clients and the operator |
| 134 | `-duration 150s -nodes 4 -largest-room 7 -recorders -previous-binary rsfu-0.3.0 -node-flags=--moving-transport` | Kills, pauses, cuts between replicas, and clients |
| 135 | `-duration 100s -nodes 4 -rooms 1 -largest-room 56` | As 131, without the operator |

## Each rule can fail

| Mutation of the node | Violations in 45 s |
| --- | --- |
| A standby keeps the owner's rollover counter | 115 nonces with two datagrams |
| A standby ignores the numbers that the owner may have used | 895 numbers with two contents |
| The subscriptions ignore the groups, and the table ignores mutes | 13,215 forbidden packets |

`wire_rules_test.go` breaks each rule of the audit with synthetic datagrams. The programs marked † had no mutation.

## Wrong guesses

- **A packet under two numbers is not always a duplicate.** A woken owner sends its backlog under the old rollover counter, which the client rejects. Two nodes may both send one audio packet, which the SDK merges by its id. And a node that switches layers at a keyframe sends that picture in both.
- **The first check of speakers tested nothing.** A node sends `speakers` only to a client that has the callback. A count of the permitted mentions showed that.
- **The capture lost packets.** It hid the socket's `SetReadBuffer`. In a room of 120, a stall of the test process for 0.6 s then cost one client six packets, which failed check 8. That this was the cause is inferred from the gap in its sequence numbers.

## Not covered

- Browsers. The code that reuses their receivers in a large room was only read.
- Media over TCP, which the capture does not see, and the packets that an emulated link drops.
- More than 120 participants with flowing media.
- A reduction for lack of CPU time. One load run had a full link, a crash and a pause with moving transports. It had 10 violations. The three that the report lists are of the rule that a video packet comes through one node: the checker allows a resend within 1 s of a move, and there it came after 1.7 s.
- A cell that loses its store, and the SDKs of 0.3.0.
