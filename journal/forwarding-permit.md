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
