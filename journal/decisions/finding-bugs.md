# A simulator beside real processes, and proof that both can fail

## Options for the simulator's judge
1. **The history checker.** It is independent, but it sees only what clients see, and writing 100,000 histories costs more than simulating them.
2. **An oracle that reads the store.** It compares each message, at the moment it is sent, with what has committed. Chosen. A seed takes about 60 ms of one core.

Each seed draws its own few fault kinds and rate, and a quarter of the faults are followed by another within 2 s.

## Deliberate breakages
Each was compiled into a separate binary, and run through 1,000 seeds and through `demo` and a 90 s `soak`.

| Breakage | Seeds that failed | Real processes |
| --- | --- | --- |
| No epoch in the fence | 24 | Check 11 in `soak`. `demo` passed, because the batch index alone refuses a write once the new owner has committed |
| Acknowledge before the commit | 997 | Checks 1, 4, 8, 9, 17 and 19 |
| No request deduplication | 323 | Checks 7, 9 and 18 |
| The polite side skips its rollback | 566 | Checks 15 and 16 |
| The intent is dropped after a rollback | 252 | Check 17 |
| The replay skips an event | 482 | Checks 1, 4 and 6 |

## Bugs found
| By | Bug |
| --- | --- |
| Simulator, 1 seed in 3,000 | A stalled write sent `retry` for the queued request of a session that had ended: a nil dereference |
| Simulator, 1 in 30,000 | After 3 s of silence, the first message made the owner discard a transport whose answer was next in the socket |
| Simulator, 3 in 100,000 | The frozen table applied an unsubscribe whose commit was then refused |
| A test of blocked UDP | The SDK reported a resume as connected before its media path had answered |
| Review | A claim of a log above the lag limit ended every session. Refused joins evicted ended sessions. One TCP reset counted as a crash |
| 32-core load | A false suspicion closed a working UDP socket; see [media-restore-time.md](media-restore-time.md) |
| Fuzzing | The checker dereferenced the missing track of a stream without a subscription |
| Overloaded soak | Two ways to lose packets in a handover; see [standby-and-handover.md](standby-and-handover.md) |
| An independent harness, written from the docs alone | A UDP socket closed by the system was replaced only after 2 s |

## Where the judges were wrong
- The oracle called an expiry early when the client could reach no node, and when it had waited at a node that was cut off from the owner and then
  vanished. The second is a real limit, and docs/guarantees.md states it.
- Check 11 blamed an owner for not knowing an event whose commit it had never seen resolved. An independent review found the first correction too
  lax and incomplete, and the second follows that review.
  A second review notes what it still allows: the welcome of a standby's later resume is compared with that standby's first resume.
- In 3 of 100,000 seeds the oracle expected packets from a track whose publisher had just asked to mute it. A review found the first exemption too broad, so
  it now lasts 2.5 s and does not reset the flow's state.

## Results
| Run | Result |
| --- | --- |
| 100,000 seeds, 191 s on 32 cores | No violation. About 69,000 of each of the 19 faults. Claims: 149,716 `create`, 33,695 `crash`, 28,417 `handover`, 27,624 `lease_lapsed`, 17,299 `unreachable`, 2,623 `orphan` |
| `soak` cut to 100 s, seeds 11 to 30, ten at a time on 32 cores | No violation in 521 faults, with 1,143 takeovers, 1,655 handovers, 387 rollbacks and 299 refused stale writes |
| `tests/faults -full`: 200 restarts, and 7 minutes without the store | No violation |
| The independent harness, 4 runs of 90 s | No violation |

## Handovers that time out
The same soak with seeds 11 to 38 **all at once** overloads the machine: the load generator is about 300 ms late at p99 and up to 2.8 s. In its 742 faults, two of the 28 runs failed
check 8. No other check was reported.

| Seed | Missing packets were sent | Circumstances |
| --- | --- | --- |
| 28 | 41.6 to 42.6 s, and 41.3 to 42.1 s | Their node was killed at 42.57 s, while one-way delay was up to 1.5 s |
| 36 | 27.8 to 28.1 s, two packets | During a handover, with a store member paused, a second node starting to drain, and a delay of 450 ms |

We guessed that the packets were queued when the node died, and that the check's fixed margin was too small for such delays. That was wrong. All three gaps
lie in a planned handover whose first offer and answer took longer than the new owner's timeout of 1 s:

- Seed 28, twice: the publisher's first offer collided, and its second was answered 2.2 s or more after the claim. The old owner had stopped at 1.8 s, so neither node carried the track.
- Seed 36: the publisher's answer arrived 1.3 s after the claim, when it switched at once. One subscriber's downlink was not open yet.

That is the documented fallback to a lossy move. The check allowed the loss, but only around the client's reconnect, whereas a fallback loses media at the
timeout, 1 to 1.8 s later. It now also allows a gap that includes the timeout, if either end's first offer was unanswered then. The packets still count as lost.

| Option | Verdict |
| --- | --- |
| Widen the margin | No: it would hide loss everywhere |
| Let the old owner forward until it is told to stop | No: its table is frozen, so it would bypass a saved mute, or changes would wait without a bound |
| Raise both timeouts | No: a more overloaded machine exceeds any value, and changes wait as long |

## The last 25 seeds
With moderation, moves and the change rate limit in the simulator, 25 of 100,000 seeds failed, none of them in the default sample. Seed numbers are those of commit 47af42f.

| Seeds | Failure | Cause | Fix |
| --- | --- | --- | --- |
| 14524 and six more that we read | No convergence within 50 s | 22 to 142 bursts left a backlog of minutes behind the rate limit, with mutes in it | [Reject publishes](moderation.md#the-change-rate) instead of delaying them |
| 31471 | A collision is unsettled after 5 s | Every answer was followed at once by the next offer. An application that changes tracks faster than the RTT can do that within the limit too | After a second of that, the Go client becomes stable before it offers again |
| 34489 | `reconnecting` without a fault | A handover held a join for 1.45 s without a message, and the client closed the socket as the welcome arrived | Held joins get heartbeats |
| 68710 | Expiry 29.7 s after the client vanished | It had waited at another node, which only suspended its window | Waiting restarts the window |
| 46896, 61911 | A change of grants is bypassed | The oracle: later grants were set while the identity was absent, which makes no event | It now follows and checks those too |

We had guessed that 68710 came from a dropped report of a drained node. It did not. We rejected a longer convergence timeout and smaller bursts, which would have hidden the backlog.
After the fixes, all 100,000 passed.

## The third independent check
It ran 300 clients through about 35 overlapping episodes on 8 cores. Three of the first five runs failed:

- An unmute that was saved just before a handover's claim lost its first packet, and such an unsubscribe let one packet through. The old owner had frozen its table before the store's
  reply, and ignored that reply. It now updates the table.
- Two injected loss bursts were not repaired. With the driver's own stalls they made gaps of 404 and 504 ms, which a receiver treats as an outage and does not NACK.

## An unsubscribe that the old owner never learns of
Four of five further runs passed. In the fifth, the old owner was cut off from the store during a move, and a subscriber received a track for 1.8 s after its unsubscribe was acknowledged.
The client assumed that the old owner enforces every event of its own epoch. That stopped being true when commit 2d87d08 kept the downlink in the frozen table, because an unsubscribe that
is then refused would lose packets. Closing the previous transport would lose the other tracks' packets, so the client now drops only that track there.

## A node of another cluster
The fourth independent check gave a standby's address to a node of a second cluster, and paused the first cluster's store. The clients asked there, got the final `session_not_found`, and ended while their owner was healthy.

| Option | Verdict |
| --- | --- |
| A hello names its store, and another store's node refuses it for good | The same fault |
| It replies `retry` | A client that was away when the store was lost would never end |
| Identify the cluster by its key | Clusters can share a key, and a key can change |
| **It replies `other_store`, which is final only after 30 s without any other message** | Such a client learns of the loss 30 s later than before |

That still ended a resumable session if its own cluster was down for 30 s while the other one answered. The key cannot decide alone, but it can choose the timeout:
if both the key and the store differ, the reply is `other_cluster`, which is final only after an hour. It must be final at some time, because a cluster that was
rebuilt with a new key looks the same. A new key with the same store is accepted, and clusters that share a key keep the 30 s.

## The fourth check under load
With about 300 clients, each of four runs showed a stream that started, stopped and started again after a quick resubscribe. The table had resumed a negotiated stream that the outstanding offer was removing. It no longer does.

After that, three runs on machines with spare time had no violation. Four runs on a machine that stalled for up to 390 ms had some. We traced three: a client that negotiated after the handover's 1 s, a last packet on the
old transport that met an injected loss, and a start after 1.02 s. Most others were a track's last packet before a mute or unpublish; see [the likely cause](../bugs/loss-on-lossless-links.md#the-last-packet-before-a-mute).

## Faults that the checker does not know of
An injected fault excuses the gaps around it. Starving a run of CPU time from outside excuses nothing, and found [six more faults](overload.md).

## The interval between unreachable moves
A room moved as `unreachable` at most once in 30 s, and a session that never reached the new owner expired there after 33 s. We took those 3 s for enough. But a held `hello` is refused after 5 s,
and the next one waits 1.5 s again, so a dial of more than 1.5 s at the wrong moment lost the session. A test of the agent with 3.5 s between hellos showed it.
The interval is now 20 s. Holding a `hello` until the interval ends would have kept the 30 s, but left no margin for a lagging watch.

## Too few predecessors
In simulator seed 10413, a room moved four times in 19 s while its first owner was partitioned. A claimer called only the last three owners, so it confirmed a removal without having called the first.
It now calls eight. An unbounded list would grow with every restart, in every node's directory.

## A token refused by another cluster
An independent test put nodes with another key on the addresses of two that it had killed. A valid join dialed one, got `invalid_token` and ended. The SDKs now ask every URL first.
We let them wait 2 s for URLs that do not reply, and the same test failed again, with a client that reached only the foreign node for 3.5 s. They now wait 30 s, as for `other_store`.
The cost is that a bad token is reported that late if one of the URLs is down.

After that fix, one run failed for another reason: a loss burst of 0.28 s was not repaired. The test's own publisher had then stalled for 0.36 s, so the gap lasted 0.62 s, which counts as an outage.
