# A majority never committed if one of its members needed a snapshot

Found by the independent tester of the store's fixes. One member of three was more than 5,000 entries behind, and returned after another had died.
The two elected a leader, and committed nothing in 45 s. [The check of a snapshot's sender](store-copied-damage.md) introduced this, and no release has it.

## Cause
The sender began its scan with a linearizable read. Raft serves none until the leader has committed an entry of its own term. That commit needed the receiver,
which refused the snapshot because the check had failed. Both snapshot tests kept two current members running.

## Fix
The sender scans its own revision without a read. Only a sender with damaged records asks the others, and its snapshot is accepted if that fails.
Refusing it would stop the store for one damaged record. The receiver still marks the copy and retains its old database.

The other waits for a commit or a linearizable read have no such cycle. The comparison at startup delays only the client port, and its answers need only the peer port.
`/members` and the join serve a learner, which no quorum counts. A disk is verified only under a leader that a majority follows without it.

## Cost
A leader with a damaged record passes it on when the store cannot commit within 2 s without the receiver. The checksums repair both from an intact member later.
If that member needed a snapshot too, it [accepted the damage](store-damaged-snapshot.md). Such a leader now [waits for the absent member](store-diverged-snapshot.md).

## Test
`TestMajorityCommitsAlthoughOneOfItsMembersNeedsSnapshot`, with an intact and a damaged sender.
