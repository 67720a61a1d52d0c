# Linux's limit on ICMP errors hid a crashed node

**Problem.** A node learns of a partner's crash from the ICMP error for its next heartbeat. Linux limits such errors for the whole host, except on loopback, and the media of the crashed node's clients uses that budget.

**Measurement.** Two network namespaces with a veth, on a shared machine. 750 addresses each sent 100 datagrams a second to a closed port. From 15 ms later, another sent one every 20 ms until it was refused. Ten trials each:

| `icmp_msgs_per_sec`, `icmp_msgs_burst` | Time to the refusal: least, median, most |
| --- | --- |
| 1,000 and 50, the default of most kernels | 39 ms, 690 ms, over 3 s |
| 10,000 and 10,000 | 15 ms, 15 ms, 19 ms |

**Fix.** `rsfu-sysctl.conf` sets both to 10,000. Removing "destination unreachable" from `icmp_ratemask` was rejected, because it also removes the limit per address.
