# Acknowledgements in a burst

**Problem.** When 40 people publish two tracks at once (`class-publish`), acknowledgement p99 was 70 to 92 ms against a target of 25. A lone request takes 8 ms on the same host, and the
burst needs two commits in a row, so the floor is about 16 ms.

We had blamed the room's goroutine, which built 39 offers before it sent the outcomes. A profile gave it only 150 µs per exchange. Execution traces showed the rest.
Each figure pools two or three runs on 32 cores; single runs ranged from 35 to 103 ms, so only the last row is beyond the noise.

| Change | p99, ms | What it did by itself |
| --- | --- | --- |
| None | 92; 72 with 16 cores for the clients | |
| Size the descriptor table at startup | 89, with the next row | Linux waits for an RCU grace period when it doubles the table. That stalled every `socket` call for 16 to 24 ms, while it held its Go processor. A node's `accept` waits likewise |
| Outcomes go out before offers, and an offer waits up to 30 ms for a commit that changes tracks | | 33 collisions fell to 0, and about 120 answers to 47. Publish p50 fell from 119 to 93 ms, with the previous row |
| Let a small heap grow to 32 MiB when collections follow within 15 ms (commit f9b6a5e, not kept) | 84 | 4 MiB more at the comparison load |
| The history encodes outside its lock | 89 | Nothing measurable |
| Load workers run with `GOGC=300`; LiveKit's driver already had 400 | **40** | A change of the measuring tool, not of the server. Its collector had run nonstop |

**What remains.** The 40 clients share one process, and in the same 40 ms they make 40 DTLS handshakes and apply and record 3,200 events. On the server, a collection starts every 6 ms, because its heap is only 10 MB.
