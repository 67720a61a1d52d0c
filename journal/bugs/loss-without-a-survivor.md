# A loss that no node survived admitted every old token

**Found by** a review. The journal then claimed that no detection is possible, and the independent tester of the operator's tools refuted that.

**Symptom.** The store is lost while all nodes restart. No `store.lost` is sent, and a banned or removed user joins with a token of up to 48 hours before.

**Cause.** Only a running node remembers the old generation. Evidence exists elsewhere too, but each source has a cost:

| Option | Result |
| --- | --- |
| Refuse every token from before a store's creation | Tried earlier. It refuses a token that a script signs while the cluster first starts, and the first tokens of a backend whose clock is behind |
| The same, with a leeway of one minute | Built |
| Take the old `store_id` of a resuming client as a loss | Not built. Any client can invent one, and a node of another cluster with the same key gets real ones at a reused address. Its `store.lost` would make the backend end the live sessions of the other cluster, whose instance numbers are lower. It also needs a client that resumes before the banned user joins |
| Send `store.lost` for every new store | Not built. It has the same effect on a backend that serves two clusters |
| Let each node save the generation | Built later; see below |

**Fix.** A node refuses a token whose `iat` is more than a minute before the start of the generation, which is already stored. It skips the check while that limit is in the future, because a creator whose
clock was ahead would otherwise lock everyone out. A resume has no token, so an upgrade keeps its sessions.

**Cost.** Tokens that were signed ahead of a first installation, or for an earlier run of `rsfu dev`, get `invalid_token`. A backend that is more than a minute behind waits for the rest of that difference.
If the creator's clock was ahead, the earlier tokens become invalid once, when the real time reaches the limit.

**What that left.** No `store.lost` was sent, so the backend did not restore its bans and a new token admitted the user. So did a token from the last minute before the creation, and any token after a rollback.

**Why nodes without a disk cannot fix it.** Take a copy of all members' disks, and two histories that end with a start of every process at the same time:

1. Everything was stopped when the copy was taken.
2. The cluster ran on and confirmed a ban. Then it stopped, and the copy was restored.

Every process has the same disk, settings and clock in both, because a node has no disk. The first must send no `store.lost` and must accept the students' tokens, so the second does the same.
With empty disks, the first history is a first installation. Only state outside the store tells them apart: a client's, which cannot be trusted, or a new volume for each node, which an existing deployment lacks and which a restore of whole machines rolls back too.

**Tests.** `TestNewStoreRefusesTokensFromBeforeItsCreation` and `TestStoreThatKnowsOfNoLossRefusesEarlierTokens`.

## The checkpoint file
A restore from backup stops every process, so this case is the usual one. Each node now writes a key of its own every second, and saves the generation and the revision before that write in a file.
At its start it requires the same generation, and that the key was written after that revision. Otherwise it takes the path of a surviving node.

| Choice | Alternative, and why not |
| --- | --- |
| A key for the node | The store's revision alone. A node without a file can start first, and raises it |
| The key's revision **and** its value must both disagree | The revision alone: one diverged member could report a revision that is too high, and the next restart would end every session. The value alone: a late duplicate of an earlier write lowers it. A write that compares the value would let damage make members diverge |
| A save before each moderation's reply, for at most 250 ms | The interval alone loses a ban from the last second. An unbounded wait would let a hung disk stop moderation |
| A default directory from systemd or XDG | A required flag protects no existing deployment, and 22e1635 refuses an unknown flag after a rollback. The supplied files use the environment variable for that reason |
| The file's name comes from the cluster key and the advertised URL | The node's name. Two clusters on one machine would declare each other lost, and Kubernetes moves pod names between machines |
| A `hostPath` in Kubernetes | A volume claim cannot be added to an existing StatefulSet, pins a pod to a zone, and is restored with the store's by a backup of the namespace |

**Cost.** One store write and two syncs a second for each node, which adds a tenth to its renewals, and the same for each moderation. A node whose default directory is not writable runs without a file and logs an error.

**Limit.** By the argument above, a restore of whole machines, which rolls the files back too, cannot be noticed.

**Tests.** `TestLossIsReportedAlthoughEveryNodeRestarts` kills the nodes right after a ban. `TestRestartOfEveryProcessIsNoLoss` is its control.
