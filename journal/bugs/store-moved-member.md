# A member that returned at a new address blocked the restarts of the others

Found by the independent tester of the operator's tools, in 3 of 3 runs.

## Symptom
All members were down, and one returned with its data at another peer address. All were ready. Once that member led, another one that restarted waited for good, with `connection refused` for the old address.

## Cause
Only a restart under a leader compared a member's address with the registered one. Raft ran over the connections that the moved member opened, so its health check passed. Every call to it went to the old address.

## Options
| Option | Verdict |
| --- | --- |
| Call the leader at the address at which it answered | The comparison of databases and etcd's promotion of a learner would still miss it |
| Erase the disk and rejoin, as under a leader | Two moved members would stop together, and a sound disk is lost |
| Change the address with etcd's `UpdateMember` | Built in 89a8296, and taken out. See below |
| Report the member as not ready, with the step that repairs it | Built |

The independent tester of that commit found two regressions in `UpdateMember`. If all members were killed within 250 ms of the update, their manifests disagreed on the address, and the store did not restart without `force-start` (3 of 8 runs, and 0 of 6 before).
If the old machine started too, it could register its own address again, after which the store stayed down (2 of 12 runs).

## Fix
A voter that does not answer at its registered address is not ready. Its reason names both addresses, and asks for another restart under a leader, which is the existing way to replace a member.

## Cost and limits
That restart is the operator's job. Until then a moved member that leads still blocks the restart of another. If all members move, none reaches another, and nothing can commit the change. Each then names both addresses in its reason, and the original addresses recover the store.
If two of three move and one of them leads, the other stays not ready in the same way. etcd takes the addresses for Raft only from its membership, and does not export its transport.

## Tests
`TestMemberThatRestartsWithoutALeaderAtANewAddressIsNotReadyUntilItRejoins`. `TestKnownIssueMembersThatAllMoveElectNoLeader` shows the limit.
