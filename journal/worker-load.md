# Several large rooms on one worker

**Problem.** A 40-person room sends about 50,000 packets/s, and the forwarding spike carried about 110,000 per worker. A room's port
is in its SDP, so the worker is chosen at the first join, when a new room's size is unknown.

| Option | Verdict |
| --- | --- |
| Place by the larger of expected and actual stream count, with a floor of 32 per room | Built. It spreads restored rooms, whose size is known. It cannot foresee growth |
| Group each batch by destination, video before audio, for GSO | Built. A backlog makes packets cheaper |
| Send a large batch on up to 4 threads | Built. `RawConn.Control` takes no write lock, so they share the socket. Tested for order and delivery; its gain is not measured, because 2 cores allow only one thread |
| Hold packets to fill batches | The spike gained 2 to 11% for 3 to 6 ms of median delay. Not built |
| Move a room, or split its subscribers over workers | The complete fix, and the largest. Not built |
| A socket per room | Makes moving trivial, but needs a port range per node. Not built |

`BenchmarkForwarding`, 40 cameras, shared 2-core machine, 3 runs: 176,000 to 185,000 packets per CPU-second with 1 frame per batch,
271,000 to 363,000 with 4, and 513,000 to 534,000 with 20. This is the best case for GSO: all packets have one size, and there is no audio,
no `recvmmsg` and no wakeup. Varied frame sizes will gain less.
