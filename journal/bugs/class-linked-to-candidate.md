# A class stayed linked to a candidate that could not get the room

**Found by** the independent tester of the [candidate fix](relocation-releases-standby.md).

**Symptom.** One student waited at a node that a classmate with an SDK of the previous release could not reach. The room stayed, but all other clients kept their second link at that node instead of the standby (12 of 12 runs).
A crash of the owner then cost them a cold resume.

**Cause.** An attempt involved all served clients at once. It released them only if one of them had failed to link, and a client without links never counted as such.

**Fix.** An attempt first asks the clients that cannot link for a `hello` at the candidate. The others link there only once those no longer prevent the move. If they prevent it again at the attempt's deadline, the others return.

**Cost.** In a room with both SDKs, the two steps no longer overlap. On a local network that was not measurable: the student's gap was 3.0 to 3.3 s, against 3.0 to 3.2 s before (4 runs each).

**Test.** `TestServedClientsKeepTheirStandbyWhileAClientWithoutLinksPreventsTheMove`. In the tester's case on real processes, the class kept its standby in 3 of 3 runs, and in 0 of 2 before.
