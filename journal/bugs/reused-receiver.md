# One participant's voice played under another's track

**Found by** the independent tester of the browser SDK.

**Symptoms.** A recorder on Ada's `mediaStreamTrack` continued with Bob's voice after she left and he joined. Bob also played on the speaker,
although he was in no element. A page with no element got silence from `mediaStreamTrack`.

**Cause.** A node reuses a section, so both tracks had one `RTCRtpReceiver`, and the SDK handed out that receiver's own track. Chromium keeps
a volume per receiver, and does not reset it when the track leaves a playing stream. It decodes remote audio only while an element plays some.

**Options.** A new section for each track lets the SDP grow without a bound. Clones in the elements too would change how a move keeps the last frame.

**Fix.** `mediaStreamTrack` is a clone, made at the first read and stopped when the track loses its receiver. `trackUpdated` now also precedes
`trackUnpublished`. A muted internal element plays an audio clone. The SDK sets an element's volume to 0 for the instant in which it removes an audio track.
The Go SDK labels each packet by its negotiated SSRC, and has no such object.

**Cost.** Elements fire `volumechange` at each removal.

**Test.** web/test/browser/remote-track.test.js.

## The same for video in Firefox

The independent tester of the clients saw a removed participant's last screen frame in a classmate's new element, until the classmate's first frame.
Firefox gives a receiver's last frame to every new sink.

In Firefox, a receiver that has changed its track is now used only once it has media of the new one. The [first version of that test](firefox-previous-presenter.md) was too weak.
web/test/unit/firefox.test.js shows it.
