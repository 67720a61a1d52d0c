# Limits before authentication

## Problem

A resume or a standby `hello` cannot be checked where it arrives: only the room's owner knows the secret, and a node holds the `hello` for up to 5 s
while it looks for one. Anyone could open connections without bound, each with 1 MiB of input. A limit must still admit the worst legitimate case, a whole
school behind one NAT that reconnects after a crash.

## Options

Only the last was built; the others were rejected on paper.

| Option | Verdict |
| --- | --- |
| Limit the number of connections | 2,048 for one school would allow 2 GiB from one address |
| A smaller size limit for a `hello` | It can carry a browser's offer, so the protocol would need two size limits |
| Count a join as authenticated once its signature verifies | Expired tokens verify too, because a retried join needs them |
| One budget of units, where a connection and each 32 KiB cost one until the `welcome` | Chosen: 64 MiB per address, and an ordinary client costs 1 |

Eight addresses at their limit would fill the total, so its last quarter is kept for addresses with at most 16 units. Filling it then takes 262 addresses.
TCP connections have a second limiter, because the TLS handshake comes before the header that names a proxied client.

## Measurements

One node with TLS, one client address, on 2 cores with a load average of 24 to 33.

| Load | Result | Peak resident memory |
| --- | --- | --- |
| 1,000 joins at once | All welcomed, none refused | 104 MiB |
| 150 unfinished messages of 1 MB, 5 runs | 94 to 104 refused; the rest closed by the `hello` timeout | 162 to 182 MiB |

Three earlier runs (500 joins; 1,000 and 150 large messages) reached no limit, because about half or more of the dials failed. In the two that logged a cause,
TLS handshakes timed out. My guess was the WebSocket library, which had just been replaced, but the old and the new binary then behaved alike in alternating runs.
The cause was not found. CPU starvation of the client is likely, and an idle machine should repeat this.
