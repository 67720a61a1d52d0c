# A finished slide never appeared, and a long outage blanked the videos

**Found by** the independent tester of the clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A canvas that was drawn before `captureStream()` reached nobody until its next drawing | Chromium captures a canvas only when it is drawn, so the SDK had no frame to repeat. `requestFrame` also waits for a drawing | The SDK rewrites one pixel when it starts to send a 2D canvas. It skips a blank one, for which `getContext` could create a context of the wrong type |
| After 18 s of an outage, each video turned black | ICE failed, and 2 s later the SDK closed that peer connection, although it had no successor | It stays open while no peer connection is connected |

**Cost.** One copy of the canvas at each publish or unmute. The SDK cannot draw on a WebGL or transferred canvas.

**Test.** web/test/browser/last-frame.test.js.
