# Store requests that survive a frozen member

## Problem
etcd's client spreads calls over members with no health check, so a frozen member stalls a third of them. A healthy
follower is no safer: a proposal that it forwarded to a dead leader waits for the server's timeout of 6 s or more. A lease
lapses after 400 ms. But the store also runs on overloaded cores, where duplicating slow requests makes it slower.

## Options
| Option | Verdict |
| --- | --- |
| `clientv3.Client` with all endpoints | Not built: the stall above |
| Duplicate each request after 50 ms | Not built: at 900 ms latency every request is sent to every member |
| Hedge only when a member is silent | Not built: misses proposals that a responsive follower lost |
| Loss detection as in TCP's RACK-TLP | **Chosen.** One probe per interval for the whole node while nothing answers; a request is resent when a later one has been answered |

On a virtual clock, 1,000 requests at one per millisecond (`hedger_test.go`):

| Store | Attempts | Maximum latency |
| --- | --- | --- |
| All members slow down from 2 to 900 ms | 1,016 | 939 ms |
| The member in use freezes | 1,063 | 72 ms |
| The leader freezes, 700 ms election | 1,712 to 1,722 | 712 to 722 ms |

The first version checked pending requests every 25 ms and took 102 ms in the second row: a request needs one check to
probe and another to see the answer. Checking every 10 ms gave 72 ms. Retries after refusals stay 50 ms apart.

Three member processes on 2 shared cores (load average about 3.5), with the client on the member that fails. Milliseconds
from the fault, three runs each:

| Fault | A claim returns | The watch delivers it |
| --- | --- | --- |
| Follower paused | 76 to 89 | 666 to 709 |
| Follower killed | 38 to 51 | 112 to 173 |
| Leader paused | 561 to 1,100 | 1,343 to 1,788 |
| Leader killed | 544 to 789 | 544 to 789 |
| Leader gets SIGTERM | 61 to 92 | 140 to 193 |

## Duplicates
A duplicate may answer before its original, or execute long after it.
- Claim, DeleteRoom and compaction write a random call id, by which a duplicate recognizes its original's success.
- Commit reads back the epoch of the batch. The next index needs no key of its own: it is the missing batch whose predecessor exists.
- An unconditional PutNode could execute late and undo `Draining`. It requires that the record is no newer than the call.
- A late duplicate of a creating claim can re-create a deleted room, empty and under a new epoch. That is an orphan like any other.

## Watch
`WithRequireLeader` covers a partitioned member but not a frozen one. A node's lease renewals already tell it a committed
revision, so the watch requests progress notifications and moves when it has not reached that revision in 400 ms.

## Detecting a lost store
Comparing a response with the highest revision seen *when it arrives* would give false positives under concurrency. The
minimum is read before sending. etcd treats a transaction with no operations as serializable, so even the probe reads a key.
