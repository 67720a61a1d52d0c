# A store member with an empty or old disk

The inode seal and the start order below were later replaced; see [store-restart-rule.md](store-restart-rule.md).

## Problem
A member that has forgotten entries can form a majority with a lagging one and lose acknowledged writes. With the rule for
copies disabled, `TestOldCopyDoesNotElectLaggingMember` fails: the two elect a leader and answer. Two empty members with
a bootstrap flag can also create a second cluster. The command line has to stay the same through all of this.

## Creating a cluster
| Option | Verdict |
| --- | --- |
| `--bootstrap`, unless a peer has a cluster | Unsafe: the flag stays in the unit file, and the peer with data may be unreachable |
| A one-time `init` command | Safe, but one more step, and scripts would run it at every boot |
| Every listed member answers that it is empty | **Chosen.** No flag. An unreachable member blocks creation |

Members see that agreement at different times, and the first to start is no longer empty. So each announces a nonce that
exists only in memory, and the first publishes the set. A member that finds its current nonce there has never voted.
Members must answer before etcd runs, so rsfu owns the peer listener and mounts etcd's handler on it. That avoids a third port.

## Recognizing an old disk
| Option | Verdict |
| --- | --- |
| Rejoin as a learner at every start | Safe, but each ordinary restart discards a replica, and it cannot restart a whole cluster |
| Compare with the leader's match index | Exact, but a new leader starts at 0, and there may be no leader |
| Without a leader, wait for all members | Safe, but one dead machine plus one restart stops the store until an operator acts |
| Inode change time of a file | Needs no peer, but misses block-level snapshots |

The last three are combined. With a leader, a commit made while the member is down puts every committed entry on a
majority without it, so even an undetected old log is harmless. Without one, the most advanced logs start first; an
original disk waits 3 s for absent members and a copy waits indefinitely. docs/store.md lists what remains undetected.

## Failures and wrong guesses
- A new learner lists itself as a voter until it applies the entry that added it. The first version trusted that, reported
  ready and stayed a learner. The tests caught it because they read through each member separately.
- Rejoining an idle store after 25,600 writes took 20.6 and 29.7 s, and once 0.26 s. The slow ones ended 30 s apart, at
  compactions. etcd 3.7.4 does not advance its applied index on installing a snapshot, so its retry of its own first
  proposal spins on "too many requests" until another entry arrives. The member now asks the leader for an entry.
  Nine rejoins afterward: seven of 0.16 to 0.29 s and two of 6.2 s. The rest matches etcd's fixed 6 s timeout for that
  proposal, which applies if the snapshot already contains it. That is a race, so the regression test does not meet it in every run.
- From reading the source: a joining etcd takes its member id from any one peer, which may still list the removed id.
  The member compares the id with the leader's answer and starts over if they differ.

## Measurements
2 shared cores, load average about 3.5. A restart with an intact disk is ready in 0.17 to 0.44 s (9 runs). A leader exits 59
to 78 ms after SIGTERM, and at the 2 s limit when a peer is frozen. One minute of random overlapping faults (84 kills, restarts
and pauses, and 8 wipes) lost none of 1,036 acknowledged batches; the slowest time until all three were ready was 9.9 s.
The election timeout of 500 ms is half of etcd's default. Other values were not measured.
