# A client without media tries one node at a time

**Since then** the [relay](../decisions/relay.md) now offers eight nodes at once.

**Recorded with** the [candidate fix](relocation-releases-standby.md), which the independent tester of the relocation fixes prompted.

**Symptom.** A client whose media reaches only the fourth other node had it back after 18 s. With 20 nodes it can take over a minute.

**Cause.** Only a link verifies a media path, and a client keeps one spare link. Each attempt lasts [at least 3.2 s](distant-client-blocks-relocation.md).

| Option | Problem |
| --- | --- |
| Shorter attempts | A distant client would never finish one |
| Several links at once, or a probe without a link | A new message in both SDKs, and a replica or a responder on each node |

Neither was built.

**Test.** `TestKnownIssueClientWithoutMediaTriesOneNodeAtATime`.
