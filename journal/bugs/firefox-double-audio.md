# A Firefox microphone was heard twice

**Found by** the independent tester of the clients.

**Symptom.** Without any fault, Firefox sent 50 audio packets a second on each link. Listeners played both copies, which doubled or canceled a tone.

**Cause.** The SDK stops the idle link's sender with `active: false`, which Firefox ignores for audio.

**Fix.** In Firefox only the active sender has the audio source. Chromium keeps both attached, because its RTP clock stops without a source.

**Cost.** A move takes one more `replaceTrack` in Firefox.

**Test.** web/test/unit/firefox.test.js.
