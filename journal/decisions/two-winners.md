# One winner per grant, also after a restore of the store

## Problem

An [index grant](index-grants.md) leaves its remainder to the replica that wins the store's claim on the grant's epoch. [A check on a real member](independent-check-of-index-grants.md#findings) showed that a restored disk lets both replicas win it,
before any node has noticed the restore. Both then have all higher indexes, and reuse nonces. G is the owner that opened the grant, and S its standby.

## Options

| Option | Safe without the store's history | Cost | Verdict |
| --- | --- | --- | --- |
| **The claim, and the client's vote** | Yes | Two small messages per client and claim. The vote needs the page's script | Chosen. A browser [now votes without its script](#a-browsers-vote) |
| Finite ranges, and then new SSRCs | Yes | Every crash costs an offer per client and a keyframe per camera, in the dead node's rooms or in those whose standby it was. Both replicas could also open further grants, so the blocks of SSRCs would have to form a tree | It gives up most of the gain |
| A claim counts only if a member process that predates the grant has served it | **No.** An old member that lags can form a majority with two restored ones | | Our first idea |
| The same, with a majority of such processes | Yes | A new call on every member. A restart of the store, or of a store with one member, strands every open grant | Too much machinery |
| A claim counts only in the Raft term in which the epoch began | Yes: a restored member starts a higher term | Any election strands every grant, and a lost zone causes one in a third of all cases | It fails when it is needed most |
| A third node as a witness, in memory | Yes | A new peer call, and no witness in a cluster of two or after a second fault | |
| The receiver's SRTP state decides: a replica gets more indexes only while feedback confirms its packets | No | | See below |
| The vote alone | Yes | None, and G would need no claim after a lost standby | A client that votes twice could then cause a reuse. That would reveal only what it already has, but the promise has no such exception |

We spent the most time on the receiver, because it needs no script. Its highest index can only rise, and either replica's advance packets pass through the other's range. So both can be confirmed, one after the other.
A register that keeps only a maximum cannot elect a winner; two such registers can. The replay windows of two SRTCP senders are two, and a report's last sender report reads them. That takes two report intervals, up to 15 s for audio,
and a stream that is playing. A room in which everybody is muted could never get a new standby.

## The rule

The client's memory lasts exactly as long as its keys, and it is reachable whenever the remainder matters.

1. A replica that has won the claim sends the ballot 2 × the grant's serial, plus 1 if it was the standby.
2. The client accepts a ballot that equals the last one that it has accepted for the transport, or whose serial is higher.
3. The replica takes the remainder when the vote arrives. Until then it has its finite range, and repeats the ballot every 500 ms.

**At most one replica gets a grant's remainder.** Suppose that all earlier grants had one winner each. Then only one grant has this serial, and only its two replicas send a ballot with it, each its own.
The client's last ballot never falls, so once it has accepted one of the two it refuses the other. A release needs no vote: S ends before it answers, and so never sends a ballot. The store appears nowhere in this.
The earlier argument, from the claim alone, still holds too, and the client appears nowhere in that. **A reuse therefore needs both a restored store and a client that breaks the rule, and concerns only that client's key.**

## A browser's vote

At first a page's script voted too. A page that a dialog blocks cannot, so its streams stayed on their finite ranges:

| After | A pinned stream continued unchanged for | It then |
| --- | --- | --- |
| A takeover | 6,000 to 8,000 packets: 20 s of video at 300 packets a second, or 2 minutes of audio | Skipped ahead, which cost video a keyframe, and stopped after 8,192 more |
| The loss of the standby | About 14,000 packets: 47 s of that video, or 4.7 minutes of audio | Stopped |

On two links a lost standby never affects a page, so this failed [the gate](browser-ice.md#the-gate).

| Option | Verdict |
| --- | --- |
| The claim alone counts once the page has been silent for long | Unsafe: in a restored store the other replica may have the claim and the vote |
| Larger finite ranges, or fewer packets while the vote is missing | It only delays the loss, and audio cannot be reduced. Each further rollover of range costs every takeover three more advance packets per stream |
| The restarted process of a crashed standby releases its grants | Nothing proves that the old process is dead, and a lost host has no successor |
| A Web Worker votes | It needs a WebSocket of its own and a permission in the page's content security policy |
| The WebSocket's pong, which needs no script, shows that the ballot is queued | Two sockets have no common order, and `close()` discards queued messages |
| The two replay windows above, read by the last sender report | It needs a stream that is playing. It also cannot be a fallback beside the script's vote, because each replica could win one of the two |
| **The two replay windows, read by an RTCP extended report, as a browser's only vote** | Chosen. libwebrtc echoes a receiver reference time (RFC 3611) in the next report of every stream, without any negotiation, whether or not the stream plays |

The last two SSRCs of a grant's block are the **ballot SSRCs** of G and S. A **challenge** is an SRTCP packet on one of them, whose reference time is its SRTCP index. The echo therefore names a packet that the replay window has accepted.

1. A replica that has won the claim sends **fences**: challenges on the other's SSRC, with indexes above 2³⁰.
2. After the echo of one, it sends **probes**: challenges on its own SSRC, with indexes up to 2²⁸.
3. The echo of a probe is its vote. It repeats the current challenge every 500 ms, with the next index.

**At most one replica gets the vote.** A window that has accepted a fence rejects every later probe. If both had a vote, the browser would have accepted G's fence before G's probe, that before S's fence, that before S's probe, and that before G's fence.
Only a replica sends the fences and probes whose echoes it counts, so it does not matter who receives an echo, or how late. No index range has changed, and the argument from the claim alone still holds.
**A challenge reuses no nonce.** Its bytes depend only on its SSRC and index, and no other packet has a ballot SSRC as its sender.

Two winners of a claim can fence each other, so that neither gets the remainder. Both then stay on their finite ranges. A browser that stopped echoing would end in the same state, and its rooms would use their second links.
The vote now takes two report intervals instead of a round trip. The next grant waits for a report on each stream anyway.

## What it costs

A second winner keeps its finite range, and gets no further standby. If the deposed replica wins the vote, its advance packets take the client from the other one. The nodes drop their rooms when they notice the restore, which ends that.

## Evidence

The grant simulator now restores the store at any step, in three sevenths of the schedules with an honest client. In another fifth the client accepts every ballot and sends false reports, and the store is intact.

| Run | Result |
| --- | --- |
| 100,000 random schedules: 676,000 takeovers, 1.0 million reclaims, and 107,000 ballots of a second winner | No violation |
| Seven exhaustive searches with `-large-bounds`: 3.3 million states, 812,000 of them in the search with two claims and a restore | No violation |
| The claim alone awards the remainder | A reused nonce within the first few seeds |
| With browsers' votes in five of eleven schedules, and each echo delivered to both replicas: 30,000 random schedules | No violation |
| Every order, loss and repetition of four challenges per replica: 14,089 states | Never two votes |
| The echo of a fence counts as the vote; a replica probes before that echo | A reused nonce; two votes |
| The client accepts any higher ballot, so the standby's after the grantor's | A reused nonce |

The [simulation with real engines](stream-state.md#audits) also lets a woken owner win the same epoch. Half of its schedules vote by challenges, against pion/srtp's replay windows.
In the browser tests, every second move of a transport needs a vote of Chromium or Firefox.
