# Memory per participant

**Problem.** At the comparison load the two nodes peaked at 206 and 114 MiB: 1.19 MiB per participant, against a target of about 0.49.

| Change | Owner and standby node, MiB | Note |
| --- | --- | --- |
| Workers start on demand, with 60 KiB of buffer instead of 1.5 MiB | 176, 84 | |
| A paged packet cache of 2.25 s, and gobwas/ws instead of coder/websocket on the server | 124, 56 | Not measured apart. The cache held 16 of 37 MB of live heap |
| No huge pages for the first 64 MiB of heap | 106, 49 with none at all | A small heap is freed quickly after a crash anyway |
| `GOGC=50` | 94, 48 | |
| `GOGC=35` | 93, 47 | Not kept |

**The WebSocket library.** coder/websocket takes a 1.2 MB compressor from a `sync.Pool`. With 32 processors and frequent collections, 269 joins allocated 427 MB of
them. It also keeps the HTTP server's buffers, and our handler kept a second goroutine and the request. None of that is configurable. gobwas/ws gives us frames, and
klauspost's stateless DEFLATE needs no compressor. The price is about 200 lines of our own, in which a review found three protocol faults. The Go SDK stays on
coder/websocket, so every test also checks one library against the other.

**The collector.** A low target costs nothing while a node only forwards, but it slows a takeover: one run each of `reference-crash` gave a p99 of 335 ms at `GOGC=50`,
293 ms at 100 and 255 ms at 300, and the collector used 3 cores during the restore. The target is therefore 50, and 400 for a second from the first probe or claim.
A survivor's peak memory rises during that second, to about 200 MiB for 540 participants.

**From 1/17.7 to the target.** One run each of `comparison-steady`. The first three changes took the two nodes from 104 and 51 MiB to 86 and 51, both with a fine heap profile, and to 80 and 45 without it.
The profiles separate them:

| Change | Its own effect |
| --- | --- |
| The cache keeps a packet only while some subscriber may still ask for it, by its transport feedback, plus 400 ms | Live cache 11.7 to 4.8 MB. A fixed shorter age would have ended repair after a 2 s stall |
| At most three shared compressors. We were wrong that stateless DEFLATE needs none: it pools a token buffer per processor | 203 MB less allocated by 269 joins, for 2.3 MB that stay |
| Advise 576 MiB for huge pages instead of 2 GiB | Collector metadata 1.6 MB smaller per node |
| `CGO_ENABLED=0`, as in the releases | Unmaps 1.1 MiB of libc per node; not visible in the totals |

**What remains.** Each process maps 27 MiB of the binary, which counts twice and is two fifths of the total at this load. Evicting those pages would improve the figure and nothing else, so we do not.
