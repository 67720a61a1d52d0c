# Discarding what queued while a node had no permit

## Problem
A suspended node wakes with packets in its sockets. If it renews its permit before it reads them, they look new, and it forwards them past a confirmed mute.

## Options
1. **Kernel receive timestamps.** They use the wall clock, cost a control message per datagram, and do not mark datagrams within TCP.
2. **Close TCP connections after a lapse.** It ends transports that are otherwise healthy.
3. **Give each datagram the last time at which its socket was seen empty.** Built. It may also drop the first packets after a renewal, which the keyframe
   request covers. Under a flood, reading more datagrams than the buffer holds counts as empty.

The permit is checked at the start of a batch and again before each write. A suspension between that check and the system call can still release that write.
Each worker and each TCP connection writes independently, so one suspension can release one batch of datagrams per worker and one write per TCP connection.
Bytes that a TCP socket has accepted cannot be recalled, and those that waited in a publisher's own buffer count as new.

## Why that write cannot be prevented
Every check precedes the packet's departure, and the machine can be suspended in between. A deadline in the kernel, such as `SO_TXTIME` with the ETF queueing discipline, needs the operator to configure the interface,
and only moves the gap to the driver of a paused virtual machine. To a subscriber, the late write is the same as a packet that a router has delayed, which no sender can recall.
The only alternative is to confirm no moderation while any node is silent, and so none after a lost host.

Such a write holds only packets that reached the node under the permit. A confirmation waits for the permit's end, so nothing that was captured after the confirmation is in it.

# Who may still forward

With its exemptions removed, the simulator failed 3 of 100,000 seeds at 72e9542, and an independent review found five more faults. The first of those, a stuck lost room
that withheld the permit of the whole node, is not covered here. Each fix below has a test in `internal/cluster` that failed before it. The three seeds pass too, but that
proves little: any new store call changes what a seed runs. In 100,000 seeds at 5862466, no confirmed moderation was bypassed.

## A node that starts after a sweep (seeds 3666 and 19026)
The sweep deleted a lapsed node's record, and only the nodes that saw this remembered it. One that started later confirmed a mute while the swept node still forwarded.

1. **A separate key for swept nodes.** The release would never delete it after a rollback.
2. **Leave the record unchanged.** A node needs 2 s to judge leases, and would place rooms on a dead one meanwhile. The record would also raise every quorum.
3. **Keep only the records of nodes that can form a quorum now.** A second node may be cut off later, before it has seen the claims, and then vote for the first.
4. **Mark the record as swept, and delete it after 10 minutes or when a running node has its URL.** Built. It replaces the local list. The mark includes `draining`, so
   a released node gives it no room. That node's own sweep deletes it, so the gap remains during an upgrade.

## A room that was deleted and created again
A new room was confirmed at once, although an isolated half could still forward the sessions of its earlier instance. Treating every new room like a moved one is exact, but
the loss of one zone of two would then leave all rooms unconfirmed, also those that never left the surviving zone. A new room now skips only the nodes that renewed their
lease after its creation, which is why a swept node keeps its lease. That assumes that a node which renews also gets its watch. Half of the nodes would have to renew with
stalled watches, and without an answer from any other node, from before the earlier instance moved until after the new one was created.

The cost: for 10 minutes after a node has crashed and not been replaced, the first moderation of a new room takes 2.3 s.

## A refusal from a firewall
A refused connection counted as a crash. But a node behind a rejecting firewall can still call others. It now counts as a node that votes for itself, so with three nodes,
one that refuses and one that is silent give `unconfirmed`.

In a cluster of two, a node needs no vote. To the other node, its crash and its isolation behind such a firewall look the same. To itself, that isolation looks like the
loss of the other host with the store's majority. So one of three properties has to go:

| Option | What goes |
| --- | --- |
| Both of two nodes are the quorum. Built in 26c0c6b and reverted | Media on the surviving node while the store is down. It also confirmed in 2.3 s after the loss of one of two hosts |
| A refusal is no evidence | Confirmation for 10 minutes after a plain crash |
| **A refusal is a crash if no other node is silent.** Kept | A true 200 behind a rejecting firewall, or after a second node has taken the URL |

The first option was a mistake: it broke the promise that media flows on half of the nodes, which two-node clusters rely on. Waiting for the sweep adds 5 s and proves
nothing, because an isolated node is swept too. Letting a node forward alone only while its peer is silent fails for the commonest rule, which rejects incoming packets: the
peer then sees refusals, and the node itself silence. Evidence from clients could be exact: once every session has left the old node, nobody listens there. It was not built.

## Smaller faults
- **A node without rooms asked for no votes**, so with a lagging watch its first room waited a round trip. It now asks. Granting an idle node a permit without asking would be
  free, but wrong as soon as a node forwards rooms that it does not own. A vote also omitted a room whose claim had committed but was not answered yet.
- **Invented resumes could fill the 2,000 waiting entries.** The limit now applies to the report instead of the collection. Rooms that exist come first, with equal shares.
  Invented secrets can still displace sessions of the room that they name. The report in a lapsed node's record is ignored.
- **Seed 18679** was first read as a canceled join that never committed, and as a mistake of the simulator. That was wrong. The join had committed, and a stale owner answered the
  resume with `session_not_found`, so the participant stayed until it expired. Such a client has no welcome whose epoch would expose a stale owner. Recording the epoch of a
  `retry` would help only if that reply arrived. A node now reads the owner record for every resume with sequence 0.
