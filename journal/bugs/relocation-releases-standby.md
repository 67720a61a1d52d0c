# A relocation attempt released the working standby

**Found by** the independent tester of the [relocation fixes](unserved-rooms.md).

**Symptom.** One student's media reached no node, and the owner crashed while it tried another one. The whole class lost 5 s of media. Only three nodes were tried, in the end once a minute.

**Cause.** An attempt made its candidate the standby, so a crash gave the room to a node that nobody had reached. Each attempt cost every client a handshake, which was the reason for both limits.

| Option | Problem |
| --- | --- |
| A third link | Changes both SDKs, and adds a peer connection for every client |
| Two standbys that both activate | The later naming wins, which is the unverified one |
| A follower that never activates, named only to the clients in doubt | Chosen |

**Fix.** The owner feeds the candidate beside the standby (until the [relay](../decisions/relay.md) replaced relocation). An attempt now costs one client's handshake, so every node is a candidate and the backoff ends at 8 s.
With that backoff the first four nodes would always be due, so the node that has been due for longest is tried first.
The first version failed 3 of 2,500 further simulator seeds: each additional unserved client put a standby without the store ahead of the untried nodes. A reclaim, as for a moderation, restarted the search too.

**Cost.** A client whose media reaches no node makes a handshake every 3.2 s, and its room sends a snapshot as often. A client that tests a candidate has no link to the standby, and resumes cold after a crash.
A client has one spare link, so a cluster of 60 nodes of which its media reaches one can take 3 minutes.

**Tests.** `replica/verification_test.go` and `cluster/candidate_test.go`.

| Case on five nodes | Before | After |
| --- | --- | --- |
| Crash while one client has no media (2 runs) | 6.1 and 6.2 s | 0.25 and 0.27 s |
| Crash while one client waits at a node that the class cannot reach (3 runs) | No media in 40 s | 0.20 to 0.25 s |
| A client's media reaches only the fourth other node | No media in 40 s | 18 s |

**Open.** The owner does not learn that no client's media reaches its standby. After a crash that node takes the room and then relocates it, which took 5.2 s.
