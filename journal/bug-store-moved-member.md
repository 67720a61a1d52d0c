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
| Change the address with etcd's `UpdateMember` | Built |

## Fix
A voter whose registered address is not the configured one updates it, and is not ready until then. It first checks that it answers at the new address and that no process of its name answers at the old one, so a mistyped flag or a copied disk changes nothing.

## Cost and limits
One more Raft entry. If all members move, none reaches another, and nothing can commit the change. Each then names both addresses in its reason, and the original addresses recover the store.
If two of three move and one of them leads, the other stays not ready in the same way. etcd takes the addresses for Raft only from its membership, and does not export its transport.

## Tests
`TestMemberThatRestartsWithoutALeaderRegistersItsNewAddress`. `TestKnownIssueMembersThatAllMoveElectNoLeader` shows the limit.
