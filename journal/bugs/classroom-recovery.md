# The example classroom rejoined after Leave, and had dead ends

**Found by** the independent testers of the classroom and of the browser SDK.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Leave during an outage and a reload rejoined with camera and microphone on | The stored login was removed when the session ended, up to 3 s later | The click removes it |
| The next join listed the student twice | The page reloaded, which stopped the leave, and chose a new identity | The form returns without a reload, and the tab keeps the identity of each name |
| After a moderator's camera mute, every screen share stayed muted without a notice | That mute covers the screen, each kind needs its own unmute, and the page had none for screens | A notice and an "Unmute screen" button |
| A trailing space split a class, and three spaces were a name | No trimming | The fields are trimmed, and blank ones refused |
| A failed join showed a raw code and no form | | A plain message, and the filled form |
| "Permission denied" named no device, and a withdrawn microphone looked on | | Notices that name the device |

Lifting the screen's mute with the camera's on the node was rejected: it would also lift a mute that the moderator aimed at the screen.

**Cost.** A tab that is duplicated after a Leave shares the identity if it joins under the same name, until one of the two sessions has been replaced.

**Test.** web/test/browser/classroom-recovery.test.js.
