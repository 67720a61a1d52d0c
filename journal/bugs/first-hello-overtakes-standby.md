# A hello just after a crash took the room from the standby

**Recorded with** the [fix for waiting clients](waiting-node-overtakes-standby.md), from the code, and reproduced later.

**Symptom.** A resume reached a third node between the owner's crash and the standby's claim. That node took the room, although the class could not reach it, and the class lost its links.

**Cause.** A node that is not the standby claimed on the first refused probe. It waited only if the owner had answered an earlier one.

| Option | Problem |
| --- | --- |
| Wait if the `hello` names a standby | A join and an SDK of the previous release name none |
| Wait 1.2 s, as a node with an earlier `hello` does | A room without a standby would miss its restore time |
| Wait 300 ms | Chosen. The standby learns of a crash within 20 ms, and one that stalls for 260 ms is suspected itself |

**Fix.** Such a node claims 300 ms after its first `hello` for that owner. It does not wait if the named standby has failed, if no other upgraded node runs, or if the owner runs the previous release.

**Cost.** A room without a standby restores up to 300 ms later. So does one whose two nodes crash together, if its clients name no standby.
A standby that is over 300 ms late can still be overtaken, which is the purpose of the other nodes' claim.

**Test.** `TestNodeThatGetsAHelloAfterTheCrashClaimsAfterTheStandby`.
On five real nodes, a resume was sent on an open connection as the owner was killed. In every other run the standby was paused for 150 ms. The third node claimed in 3 of 8 runs before the fix, and in none of 8 with it.
