# A transferred canvas was not sent

**Found by** the tester of the fix for static canvases.

**Symptom.** A canvas that was drawn through `transferControlToOffscreen` before `captureStream` gave no frame until its next drawing.

**Cause.** Chromium captures a canvas only when it is drawn, and the SDK cannot draw on a transferred one.

**Options.** `requestFrame`, `toDataURL`, `createImageBitmap`, `VideoFrame`, a second `captureStream` and setting `width` produced no frame. A change of `image-rendering` did, but only for a displayed canvas.
For an ordinary WebGL canvas that frame is black. A copy in a second canvas gives a frame too, but its track would have to follow the source's `enabled` and yield to its first frame. That was not built.

**Fix.** The SDK animates `image-rendering` of a transferred canvas for 100 ms when it starts to send it.

**Cost.** A scaled canvas is drawn with the other filter for that time. One that is not displayed still needs a drawing, as web/test/browser/known-issues.test.js shows.

**Test.** web/test/browser/last-frame.test.js.
