# The source address of replies

**Problem.** `deploy/` binds the media port to `0.0.0.0`. The kernel then chooses a reply's source by its route, so a client that sent to another of the host's addresses discards it,
and ICE over UDP fails. Sending to 127.0.0.2 reproduces that.

| Option | Verdict |
| --- | --- |
| Bind each of the host's addresses | Eight more sockets to poll per address, and it misses a floating address that is added later. Not tried |
| Bind the advertised addresses | Behind NAT they are not local. Not tried |
| `IP_PKTINFO` and `IPV6_PKTINFO`, on wildcard sockets only | Built |

A client's address holds the encoded control message as an interned string. That adds 8 bytes where a `netip.Addr` would add 24, and sending only copies it. `x/net` parses and encodes the message
for Linux and macOS. It allocates, so each reader caches the result.

With a specific bind, `BenchmarkForwarding` shows no difference. Median packets per CPU-second of seven alternating runs on a contended machine:

| Frames per batch | Before | After |
| --- | --- | --- |
| 1 | 241,000 (231,000–270,000) | 247,000 (205,000–269,000) |
| 4 | 455,000 (349,000–539,000) | 455,000 (413,000–486,000) |

The cost with a wildcard bind is not measured.
