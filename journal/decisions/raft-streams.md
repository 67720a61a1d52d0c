# Raft streams in TCP backoff

## Problem
After a link outage of 29 s or more, the next election took 7 to 34 s. The streams survived the outage and waited for TCP's next retransmission.
etcd 3.7.4 sets its read timeout through `Transport.Dial`, which Go ignores because `DialContext` is set too.

## Options
| Option | Verdict |
| --- | --- |
| Clear `DialContext` in etcd | 1.1 s, but needs a fork |
| `net.ipv4.tcp_retries2=5` | 1.0 to 1.2 s, but affects every connection of the host |
| `TCP_USER_TIMEOUT` on the peer listener alone | Not built. The kernel closes the writing end silently, and the reading end probes only after 30 s |
| That timeout, plus a 1 s keepalive on the dialed sockets, which the member finds in `/proc/self/fd` | **Chosen.** The scan is inelegant, and can go once etcd applies its own timeout |

## Measurements
`TestRaftStreamsDoNotWaitForTCPBackoff` drops all packets between three members for 29 s, then pauses the leader once all are ready. It ran on 2 shared cores.

| Build | All ready after the outage | Next election |
| --- | --- | --- |
| Without the timeouts | 27.0 s | 0.54 s |
| With them | 0.36, 0.44 and 0.52 s | 0.48, 0.56 and 0.76 s |

The test's first version hung, because it asked for the members' status through the ports that it had blocked.
