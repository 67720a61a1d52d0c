# TURN credentials expired 18 hours before a session can

Found by a review, and not reproduced against a TURN server. A client uses the credentials of its last welcome for every later transport, and they lasted 6 hours.

They now last for `max-session-age`. The cost: a removed participant can use the TURN server for that long, which reaches only the nodes if it is restricted as documented.

Test: `TestTURNCredentialsOutlastTheSession`.
