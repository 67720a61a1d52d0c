# Failure detection between nodes

## Problem

At 7e82ea8 only a client noticed a silent failure, after 500 ms. On the field load, p99 of the restore time was 1,489 ms after a pause and 2,884 ms after the loss of a host with the store's leader.

## Design

Partners exchange UDP heartbeats every 20 ms (`internal/cluster/health`; docs/architecture.md has the rules).

| Choice | Alternative | Reason |
| --- | --- | --- |
| Any busy goroutine sends, without a lock | One goroutine | In an earlier experiment with a join storm on 2 cores, the longest gap was 42 ms against 134. Under a lock, a descheduled sender would block the others |
| A report is the last counter that its sender received | The age of that heartbeat | A counter resets the silence only if it is new, so reports do not delay a true suspicion. An age is up to two intervals old |
| The counter is the sender's clock, and is echoed | A sequence number | One field rejects replays, shows that both directions work, and dates that proof. Monitoring ends 1 s after the echoed time and sending 2 s after a partnership, so a former partner is never suspected, also by a node that was paused |
| Silence counts only while a third node is heard | Check that when the timeout expires | A node whose network returns would suspect all but the first node that it hears |
| A backoff before the next suspicion | Read the lease first | The store may be what failed. In the unit test, 50 cuts give 1 suspicion if they are 0.5 s apart, and 3 if they are 3 s apart |
| Partners are neighbors on a hash ring | Rendezvous hashing | Neighbors have common partners, whose reports reveal a cut between two nodes |
| Repeated stalls set a new flag | Publish `overloaded` | A cluster whose nodes all stall, such as on a laptop, would refuse every room |

### A killed process

Time from SIGKILL until a peer knows, for a test process with 200 MiB and 800 sockets. 30 kills on loopback, beside other load; median and maximum:

| Signal | ms |
| --- | --- |
| An idle TCP connection closes | 59; 65 |
| The same, if the process holds it in a high descriptor | 47; 53 |
| ICMP for the next heartbeat, with the UDP socket in a high descriptor | 57; 71 |

Most of each figure passes before any socket closes. TCP is faster by half an interval. We kept ICMP and lose those 10 ms: a closed connection also results from a proxy or a timeout,
so it needs a probe after it, and every partner would need a second channel.

### Eight partners concentrate the standbys

We expected the restriction to be free. In the model of 60 nodes (`go test ./internal/cluster -run Peak`, seed 1), large rooms kept changing their standby, because each now shares it with other load.
The test allows fewer than 450 sessions with a changed standby in the join wave, and 45 when a node is added.

| Rule, each added to the previous | Join wave | Added node | Rolling restart | Highest imbalance after 6 of 60 fail |
| --- | --- | --- | --- | --- |
| A standby must be a partner | 2,970 | 1,395 | 116,267 | |
| A former partner stays the standby | 2,970 | 785 | 87,774 | 1.30 |
| A change must gain 5% of the standby's capacity | 582 | 345 | 61,648 | 1.41 |
| A change of the nodes reconsiders large rooms only if it adds partners | 582 | 0 | 51,266 | 1.46, above 1.3 for 10.6 s |
| 4% instead | 873 | 0 | 51,321 | 1.46, for 10.6 s |
| **6% instead** | 406 | 0 | 51,225 | 1.43, for 6.7 s |

6% was chosen on this one seed, and the margins are small. More partners were not tried.

## The control design

Commit 2f04c5d is the release with this detector: the standby claims on suspicion, and then negotiates as before. It has no uplinks negotiated in advance.
`rsfu load run SCENARIO --runs 3 --seed 1` on 32 cores, with 0 violations. The release's figures are from earlier runs, not alternated with these.

| Scenario | Client notices, p50 | Restore, p50; p99; max | Release, p99 |
| --- | --- | --- | --- |
| `field-crash` | 70 ms | 305; **1,038**; 1,332 | 1,047 |
| `field-pause` | 158 ms | 383; **1,296**; 1,910 | 1,489 |
| `field-host-loss` | 439 ms | 873; **1,536**; 1,762 | 2,884 |
| `reference-pause`, beside a measurement of idle nodes | 131 ms | 245; **348**; 360 | |

Detection halves the median of a pause, and barely moves the tail. The slowest 1% of `field-pause` spent 283 ms until they noticed, 266 ms in the resume and 923 ms waiting for media. The control misses every target.

Each of the 12 runs logged three suspicions, one per survivor, so none was needless, including while 1,160 or more participants joined. That is a few minutes on loopback. No long run without a fault was made.

## Cost

`small-cluster` (3 nodes, 44 participants) on the replica design, two runs of 15 s, with eight clusters at once on 32 cores:

| Variant | The three nodes, CPU-s |
| --- | --- |
| As built | 7.4, 7.0 |
| No heartbeats | 6.7, 6.3 |
| Raw system calls for heartbeats | 7.4, 7.1 |
| And sending sockets outside Go's poller | 7.2, 7.1 |

Heartbeats cost 1.6% of a core per node, and neither variant helped. Nodes without any room, on a machine that was busy with a load run, rose from 4.5% to 7.6% of a core with 2 partners, and from 4.3% to 7.4% with 8.
The cost is therefore the wakeup, not the datagrams. The receiving socket is read once per interval, so that an arrival wakes no thread.

## Open

- The watchdog and the `stalling` flag have unit tests, but `slow-node-350-50` and `zone-power-loss` have not been run with them.
- A room whose step never ends silences each node that takes it, until fewer than three are heard.
- A stalling node loses its rooms by suspicion only. It starts no planned moves.

## A shorter timeout on quiet hosts

A pause takes the timeout plus three trips and a frame interval, so the timeout is the only term that a node can shorten. It was 260 ms because [busy hosts stop their nodes](noisy-hosts.md) for over 100 ms.
[Hedged audio](hedged-audio.md) has since made a wrong guess cheaper: it loses no audio of a Go client, but still costs a keyframe per camera.

| Option | Verdict |
| --- | --- |
| 120 ms for every room | On 12 shared machines, the [moving transport's](moving-transport.md#a-shorter-silence) runs with that rule had 10 and 17 evacuations from nodes without a fault, against none without it |
| A timeout per owner, from its own recent silences | Each of 60 hosts could still cause one wrong guess |
| **120 ms while neither the standby nor any partner has had a silence of 80 to 260 ms for 10 minutes** | Hosts that stall show it in shorter silences too, and keep 260 ms. A wrong guess is itself such a silence, so a standby makes at most one in 10 minutes |
| 80 ms | It would gain 40 ms more, and still miss the target of 380 ms. Not tried |

The overload model passes with it, and so do its pause, lost zone and noisy hosts with 45,000 clients. On a saturated machine, 27 fault scenarios had no early move at all, so there the rule gains nothing either. It has not run on many real hosts.
On an idle machine, all 1,260 rooms of ten pauses of the field load moved early, and no other room did. The restore's p50 and p99 fell to 263 and 473 ms, against 399 and 613 in a run of 0.3.0 between them.

An owner that is cut off from its clients still answers, so it is no stalled one. Its rooms now move after 200 ms instead of 250 on any host.
