# Discarding what queued while a node had no permit

## Problem
A suspended node wakes with packets in its sockets. If it renews its permit before it reads them, they look new, and it forwards them past a confirmed mute.

## Options
1. **Kernel receive timestamps.** They use the wall clock, cost a control message per datagram, and do not mark datagrams within TCP.
2. **Close TCP connections after a lapse.** It ends transports that are otherwise healthy.
3. **Give each datagram the last time at which its socket was seen empty.** Built. It may also drop the first packets after a renewal, which the keyframe
   request covers. Under a flood, reading more datagrams than the buffer holds counts as empty.

The permit is checked at the start of a batch and again before each write. A suspension between that check and the system call can still release one write.
Bytes that a TCP socket has accepted cannot be recalled, and those that waited in a publisher's own buffer count as new.

# Open faults

With its exemptions removed, the simulator failed 3 of 100,000 seeds at 72e9542. In 3666 and 19026 a node that had restarted confirmed a moderation which an earlier owner
bypassed. That fits the limit above. The likely fix is to keep, in the store, the records of lapsed nodes that could form a quorum. In 18679 a canceled join that never
committed ends with `session_left`, which the simulator does not expect.

An independent review found these, of which it reproduced the first:

1. A lost room whose goroutine is stuck withholds the permit of the whole node.
2. A room that was deleted and created again is confirmed at once, although an isolated half may still forward its old sessions.
3. In a cluster of two, an isolated owner behind a rejecting firewall, or whose URL a new node has taken, forwards past a 200.
4. A node without rooms asks for no votes, so with a lagging watch its first room waits one peer round trip for a permit.
5. Resumes for rooms that do not exist can fill a degraded node's 2,000 waiting entries, and a crashed node's entries count until its record is swept.
