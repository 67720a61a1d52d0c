# A gate for the clients' TLS handshakes

## Problem

With the loops of [the peak](peak-with-media.md) removed, we looked for the next one in the overload model: 12 nodes of 750 clients got 0.3 times their steady CPU time for 8 s. Eleven seconds after it had returned, no client had media.

Late messages made clients reconnect. Each connection's handshake waited in the same run queue as the node's renewals and votes, so the permits ended, and clients without media dialed more. Most handshakes were for clients that had already given up.

Go's scheduler does the same. `BenchmarkFlood` in `internal/platform/tlsgate` gives a process on two cores 2,000 ClientHellos at once, and times round trips on another connection.

## Options

| Option | Judgment |
| --- | --- |
| A rate limit | It must be low enough for a busy node, and then slows 800 resumes on an idle one |
| A semaphore, as for DTLS | `crypto/tls` has no hook after its computation. Releasing at the next write needs a wrapper around the socket, which hides it from the code that sets its options |
| **One handshake at a time yields the processor before it computes** | Needs only the hook after the ClientHello, and has no constant to tune. An idle core takes the next one at once, and a busy node does a handshake only when its run queue has had a turn |

The newest handshake goes first, because in a queue that is always full the oldest client is about to give up. One whose socket has been closed is skipped.

## Result

| | Before | After |
| --- | --- | --- |
| `BenchmarkFlood`, three runs on a shared machine: the longest round trip | 706 to 1,339 ms | 18 to 53 ms |
| The same: time for all handshakes | 1.41 to 1.49 s | 1.59 to 1.69 s |
| The model, as above: time from the end of the trigger until all have media | Over 12 s | 2 to 3 s |
| The model, a lost zone with 1.8 times the steady CPU time: client-seconds without media | 120,145, and no recovery | 62 |

The model charges 60 µs for accepting a connection and reading its ClientHello. That figure is an estimate.

## Sessions that expired behind the gate

The gate had a cost that showed only at full size. When all 45,000 clients returned after 29.5 s (`-fault client-outage -for 29500ms`), 489 sessions expired while their handshakes waited.
Before the gate, the flood had made the nodes lose the store, which suspended expiry by accident. With 8, 15 or 30 nodes none expired.

A node cannot know whose handshake waits, so it now suspends all expiry until 3 s after the last one that waited for 250 ms. The same run then ended no session, with the same load. Removing the gate would have brought the collapse back.
A lasting flood of handshakes delays `left` events, and nothing else.

## Open

While the trigger lasts, a node with a third of the CPU time that its signaling needs still loses its permit, because its renewals wait behind the messages of its sessions. A node behind a proxy that ends TLS has no handshakes to gate.
