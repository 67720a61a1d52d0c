# A leave without signaling kept the session present

**Found by** an independent trial in Chromium.

**Symptom.** A student called `leave` while only signaling was blocked. With a resume window of 3 s, the tutor had no `left` after 25 s.

**Cause.** The SDK tries to deliver a leave for 30 s, and kept its transports meanwhile. Their connectivity checks count as presence. The Go SDK did the same.

**Options.** Closing the transports at the call would show `reconnecting` before an ordinary leave that waits for the store.

**Fix.** From 3 s after the call, both state machines close each link that has no connection or has been silent for 3 s. They go on trying to deliver the leave.

**Cost.** None was found.

**Tests.** `TestLeaveWithoutSignalingClosesTheTransport` and web/test/unit/transport.test.js.
