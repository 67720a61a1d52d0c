# A standby that no client's media reaches takes a crashed owner's room

**Since then** the [relay](../decisions/relay.md) has replaced the second move. Media still returns only after about 5 s.

**Recorded with** the [candidate fix](relocation-releases-standby.md), which the independent tester of the relocation fixes prompted.

**Symptom.** The class reaches the standby by signaling only. After the owner's crash that node takes the room and then relocates it. Media returned after 5.2 s.

**Cause.** The standby activates on the first refused heartbeat, before any client has reported. The owner never learns whether its clients' media reaches the standby.

| Option | Problem |
| --- | --- |
| The standby declines the room | The other nodes are as unverified, and a wrong refusal loses the only replica in a store outage |
| The owner replaces such a standby | Needs a new field in the feed's reply, and a limit on the changes that one client can cause |

Neither was built. The second is the real fix.

**Test.** `TestKnownIssueStandbyWithoutAMediaPathTakesACrashedOwnersRoom`.
