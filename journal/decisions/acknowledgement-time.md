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

## The second round
A profile of the whole machine, cut to the burst's 40 ms, gave a quarter of both sides' time to 40 DTLS handshakes: nobody had a transport before the first track. A fifth went to page faults, and
a quarter of the node's to its collector. Figures are single runs on one host.

| Change | p99, ms | What it did by itself |
| --- | --- | --- |
| None | 38, 53, 42; 40 over two | |
| 8 or 24 cores for the clients (not kept) | 70; 82, over two each | Worse. More threads touch more new memory |
| The owner offers an inactive section to a subscriber without tracks; JSON v2; a broadcast is encoded once; queued messages share a write | 46, 41, 29, 58 | The node's samples fell from 1,260 to 551, of which the handshakes had been about 350. The clients' process was now the limit |
| The load tool encodes its event records later, and tracks subscriptions only if they are capped | **18, 21, 19, 26** | A change of the measuring tool. The two had been a fifth of its samples |
| Huge pages and 64 MiB of ballast for the clients (not kept) | 45, 34, 46, 54 | Wrong guess. In a virtual machine, new memory costs more than a collection: page faults were 70% of the samples |
| `GOMAXPROCS` of 1, 2 or 4 for the store (not kept) | | A lone request took 5.2 to 6.2 ms at the median, against 4.8. It is mostly wakeups, and an fsync is 0.5 ms |

Waiting 2 ms before the first commit would merge the burst into one. We did not build it, because it helps only clients that are synchronized to 2 ms, and delays all others.

JSON v2 omits an empty object under `omitempty`, which dropped every plain heartbeat in our first build. Pointers now use `omitzero`.

## At the peak
The peak's own network cannot show 25 ms (see [peak.md](peak.md)). `peak-changes` keeps its 60 nodes and its rate of changes on loopback, with 5,180 participants: the first run had a p99 of 18 ms at 1,690 requests a second.
