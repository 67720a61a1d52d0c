# The browser SDK reported `connected` with a dead media path

**Found by** a review of the differences between the SDKs.

**Symptom.** When signaling returned after an outage and UDP did not, the state became `connected`.

**Cause.** A resume on the same transport kept that transport's last state, and the browser needs about 5 s to notice a dead path. The Go SDK verifies the path.

**Options.** Only clearing the state is not enough, because a successful ICE restart may fire no event. Clearing it at every resume would show `reconnecting` after a harmless network hint.

**Fix.** After a resume the SDK polls the candidate pairs' statistics until a packet has arrived. A session that was `reconnecting` stays so until then. One that was `connected`
becomes `reconnecting` after 2.5 s without a packet.

**Cost.** `connected` follows the first packet by up to 100 ms, or by the timer interval of a hidden tab.

**Tests.** web/test/unit/transport.test.js and web/test/browser/media-path.test.js.
