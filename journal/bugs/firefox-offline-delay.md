# Firefox lost its session after 25 s offline

**Found by** the independent tester of the clients, in 4 of 4 runs with Firefox behind an HTTP proxy and three nodes on one host.

**Symptom.** The SDK's probes succeeded 0.2 s after the network returned, but no WebSocket opened for 23 to 29 s, and the session ended with `session_expired`.

**Cause.** Every 5 s the SDK opened one WebSocket per URL without a probe, in case a content security policy forbids the probe. Firefox multiplies its reconnect delay by 1.5 at each failure, and behind a proxy keeps one delay for all ports of a host.

**Options.** Always probing while `navigator.onLine` is false also worked, but a page that forbids the probe would never dial while that value is wrong, as it can be with loopback or a VPN.

**Fix.** The period is 15 s while Firefox is offline, and only if it was online when its last WebSocket opened. The first case then resumed 0.4 to 2.0 s after the network returned, in 4 of 4 runs.

**Cost.** If a page forbids the probe, and Firefox wrongly turns to offline during a session, it dials every 15 s instead of every 5 s. An outage of more than 15 s can then end the session. With both conditions forced, outages of 10 and 20 s resumed 5.6 and 11.2 s late, the second near the session's expiry.
An outage in which Firefox stays online is handled as before.

**Tests.** The four "with failing probes" cases of `web/test/unit/sockets.test.js`.
