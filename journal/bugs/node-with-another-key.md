# A node with another cluster key ran rooms that nobody could moderate

**Found by** the independent tester of the operator's tools.

**Symptom.** After a key replacement, a node was added from the original `rsfu-secrets/shared`. It was ready, logged no warning, and took 6 of 16 new rooms.
A ban in those rooms and a drain of the node failed with `401 Unauthorized` after 15 s, and none of their webhooks passed the signature check.

**Cause.** The store needs only the host certificate, and nothing compared a starting node's key with that of the others. The documented replacement also left the old key in the directory from which nodes are added.

**Options.**
1. **Correct the steps only.** Any other wrong file would do the same.
2. **Save a hash of the key in the store.** That changes a stored format, nodes of a57428b would not maintain it, and a lost key would lock the operator out.
3. **Stay running but unregistered.** That is a new state, in which clients' requests have nobody to answer them.
4. **Ask the peers before registering, and exit.** Built. It also works against nodes of a57428b.

**Fix.** A starting process calls the peer port of every node that has a record. It exits if most of them, and at least two, answer 401 and none accepts the key, so the nodes of a cluster that is already split can still restart.
A refusal counts only if that node renews its lease within 5 s, because the address in an old record or a restored backup may belong to another cluster.
A node that continues after a lost store is not checked again. The replacement has a fifth step, which updates `rsfu-secrets/shared`.

**Cost.**
- A start reads the records once more and waits for one peer's answer, or for 1 s if every peer is silent. A restart of the last running node then interrupts media for 2.4 to 2.6 s, instead of 1.4 to 1.6 s.
- If most recorded addresses refuse the key and their nodes do not renew a lease, the start takes 5 s longer, and fails if the store is down meanwhile.
- The replacement of a57428b, one restart of each node with only the new key, no longer passes `/readyz` at the first node. If the operator stops there, the other nodes keep the rooms.
  If not, the restarted nodes exit while most registered nodes have the old key, so those carry every room. In the first version, with three nodes and a supervisor, all 9 sessions survived, with a gap of up to 1.6 s.
- If most registered nodes have a wrong key, the others exit until those are stopped, and their error names them. Two wrong nodes are enough beside one correct node, or after all correct ones have exited on SIGTERM. `TestKnownIssueTwoNodesWithAWrongKeyStopTheOnlyCorrectOne` shows it.

**A regression of the first version.** It exited for one refusal. The independent tester of this fix showed that a supervised node with a wrong key is usually the first one up after a full outage, and then kept all three correct nodes down: 0 of 9 bans succeeded, against 9 of 9 before.
The second version needed two refusals, and another tester showed the same with two wrong nodes. The records of the crashed nodes now count too.

**Still open.** A node that reaches at most one peer starts with any key, because one against one does not tell which key is wrong. Nor does a node check that it accepts its peers' keys,
which matters only if the steps of a replacement are run out of order.

**Tests.** `TestNodeWithAnotherKeyDoesNotStart`, `TestKeyCheckFailsOnlyIfMostNodesRefuseAndNoneAccepts` and `TestKnownIssueKeyOfANodeThatReachesOnePeerIsNotChecked`.
