# One winner per grant, also after a restore of the store

## Problem

An [index grant](index-grants.md) leaves its remainder to the replica that wins the store's claim on the grant's epoch. [A check on a real member](independent-check-of-index-grants.md#findings) showed that a restored disk lets both replicas win it,
before any node has noticed the restore. Both then have all higher indexes, and reuse nonces. G is the owner that opened the grant, and S its standby.

## Options

| Option | Safe without the store's history | Cost | Verdict |
| --- | --- | --- | --- |
| **The claim, and the client's vote** | Yes | Two small messages per client and claim. The vote needs the page's script | Chosen |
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

## What it costs

A blocked page cannot vote. Its media moves anyway, and continues on the finite range:

| After | A pinned stream continues unchanged for | It then |
| --- | --- | --- |
| A takeover | 6,000 to 8,000 packets: 20 s of video at 300 packets a second, or 2 minutes of audio | Skips ahead, which costs video a keyframe, and stops after 8,192 more |
| The loss of the standby | About 14,000 packets: 47 s of that video, or 4.7 minutes of audio | Stops |

It recovers when the page runs again. On two links, a blocked page does not move at all, but a lost standby never affects it.

A second winner keeps its finite range, and gets no further standby. If the deposed replica wins the vote, its advance packets take the client from the other one. The nodes drop their rooms when they notice the restore, which ends that.

## Evidence

The grant simulator now restores the store at any step, in three sevenths of the schedules with an honest client. In another fifth the client accepts every ballot and sends false reports, and the store is intact.

| Run | Result |
| --- | --- |
| 100,000 random schedules: 676,000 takeovers, 1.0 million reclaims, and 107,000 ballots of a second winner | No violation |
| Seven exhaustive searches with `-large-bounds`: 3.3 million states, 812,000 of them in the search with two claims and a restore | No violation |
| The claim alone awards the remainder | A reused nonce within the first few seeds |
| The client accepts any higher ballot, so the standby's after the grantor's | The same |

The [simulation with real engines](stream-state.md#audits) also lets a woken owner win the same epoch.
