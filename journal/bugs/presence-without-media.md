# A participant without a media path was listed as `connected`

**Found by** an independent trial of the product, which blocked a client's media port for 26 s.

**Cause.** Presence followed the signaling connection, and counted packets only for a session without one.

**Fix.** A session with tracks to send or receive is `reconnecting` once its transports have delivered no packet for 7 s, connectivity checks included.
The time runs on when the client replaces its transport. The session does not expire, because its client is there. A shorter time would misjudge a silent Firefox, which checks every 6 s.

**Cost.** Two commits for each such outage. A new owner shows the session as `connected` for its first 7 s.

**Test.** `TestSessionWithOnlySignalingIsReconnectingAndDoesNotExpire`.
