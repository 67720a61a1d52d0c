# Testing the deployment on the kernel's network stack

**Problem.** The load tool emulates links inside one process, through the SDK's `Dial`. It has no DNS, TLS, NAT, routing table or TCP backoff. A trial in network namespaces found
faults that it could not show, such as one lost DNS query that moved a healthy room.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| Isolation | The test binary runs itself in new user, mount and network namespaces. It leaves nothing behind, and can use the manual's addresses and port 443 | Named namespaces on the machine need root, collide between runs and outlive a killed test |
| Clients | One process each | A `Dial` that enters a namespace would replace the default dialer and resolver, which had the faults |
| Delay and loss | Two TUN devices and a queue in the test | The netem qdisc is missing from the kernel that we test on |
| Limits | One timeout of 15 s, with the resolver's own timeout raised to 30 s. A switch must also keep the owner and the epoch | A limit between 0.5 s and the resolver's usual 5 s would fail on a busy machine |

With the SDK that used Go's default resolver, at 80 ms, the test gave these single samples:

| Fault | New audio | Saved change |
| --- | --- | --- |
| Notified switch | 106 ms | 467 ms |
| The same with a lost DNS query | 95 ms | 4,199 ms, and the room moved, which fails the test |
| Crash | 245 ms | 141 ms |
| Lost host | 634 ms | 547 ms |

With the dialer that races known addresses against new lookups, the change was saved after 368 ms, and after 375 ms with the lost query.

The phones send only audio, in rooms of two, so these times leave out keyframes and large offers.
