# An ICE restart dropped the previous credentials

**Found by** the independent tester of the browser's ICE restart.

**Symptom.** With delayed signaling and undelayed media, Chromium's path became `disconnected` about 5 s after the restart of a resume, and the page needed a new transport.
At a signaling round trip of 200 to 500 ms, 4 of 7 runs of 1 to 6 resumes showed it, and their media stopped for 3.3 to 6.1 s.
If the signaling failed before the answer arrived, the session expired although its path worked.

**Cause.** Chromium checks from its new ports with the node's previous credentials until it applies the answer. The node answered those checks only until the offer arrived.
If one has been answered by then, Chromium often selects that pair and stays on it after the answer. Its statistics showed the previous remote ufrag on the selected pair, with responses to only its first 1 or 2 checks.

| Option | Verdict |
| --- | --- |
| Accept the previous credentials until a check has the new ones | Not built: a check on another pair would end the selected one |
| Keep the node's credentials at a restart | Not built: RFC 8445, section 9 requires new ones |
| **Accept the credentials of the last four restarts** | Built |

**Fix.** The negotiator keeps the replaced credentials, and the forwarding table lists them. The engine cannot remember them itself, because it may skip a table.
In 36 resumes at 200 and 400 ms, Chromium stayed on the previous credentials after 28, never on older ones, and no path was disconnected.
With the answer lost and no signaling for 50 s, the page was heard with a longest gap of 248 ms, in one run.

**Replayed checks.** A transport has one set of [seen transactions](replayed-check.md) for all of its credentials, so a check from before a restart still cannot move the path. The rules for addresses are unchanged.

**Cost.** A restart no longer revokes a password. Only the session's own signaling carries it, and it ends with the transport. A transport has up to four more entries in two maps. A node of a57428b still has the bug.
A check that the node never answered, such as a transport's first, is not in its set of seen checks. The independent tester of this fix showed that its copy [diverts the stream of a silent client](replayed-check.md), and that a restart no longer ends that possibility.

**Tests.** `TestICERestartAnswersChecksWithPreviousCredentials`, `TestCheckFromBeforeAnICERestartDoesNotMoveThePath`, `TestIndexReleasesPreviousCredentials` and `TestTableKeepsTheCredentialsOfTheLastICERestarts`.
