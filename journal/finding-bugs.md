# A simulator beside real processes, and proof that both can fail

## Options for the simulator's judge
1. **The history checker.** It is independent, but it sees only what clients see, and writing 100,000 histories costs more than simulating them.
2. **An oracle that reads the store.** It compares each message, at the moment it is sent, with what has committed. Chosen. A seed takes about 60 ms of one core.

Each seed draws its own few fault kinds and rate, and a quarter of the faults are followed by another within 2 s.

## Deliberate breakages
Each was compiled into a separate binary, and run through 1,000 seeds and through `demo` and a 90 s `soak`.

| Breakage | Seeds that failed | Real processes |
| --- | --- | --- |
| No epoch in the fence | 24 | Check 11 in `soak`. `demo` passed, because the batch index alone refuses a write once the new owner has committed |
| Acknowledge before the commit | 997 | Checks 1, 4, 8, 9, 17 and 19 |
| No request deduplication | 323 | Checks 7, 9 and 18 |
| The polite side skips its rollback | 566 | Checks 15 and 16 |
| The intent is dropped after a rollback | 252 | Check 17 |
| The replay skips an event | 482 | Checks 1, 4 and 6 |

## Bugs found
| By | Bug |
| --- | --- |
| Simulator, 1 seed in 3,000 | A stalled write sent `retry` for the queued request of a session that had ended: a nil dereference |
| Simulator, 1 in 30,000 | After 3 s of silence, the first message made the owner discard a transport whose answer was next in the socket |
| Simulator, 3 in 100,000 | The frozen table applied an unsubscribe whose commit was then refused |
| A test of blocked UDP | The SDK reported a resume as connected before its media path had answered |
| Review | A claim of a log above the lag limit ended every session. Refused joins evicted ended sessions. One TCP reset counted as a crash |
| 32-core load | A false suspicion closed a working UDP socket; see [media-restore-time.md](media-restore-time.md) |
| Overloaded soak | Two ways to lose packets in a handover; see [standby-and-handover.md](standby-and-handover.md) |
| An independent harness, written from the docs alone | A UDP socket closed by the system was replaced only after 2 s |

## Where the judges were wrong
- The oracle called an expiry early when the client could reach no node, and when it had waited at a node that was cut off from the owner and then
  vanished. The second is a real limit, and docs/guarantees.md states it.
- Check 11 blamed an owner for not knowing an event whose commit it had never seen resolved. An independent review found the first correction too
  lax and incomplete, and the second follows that review.
  A second review notes what it still allows: the welcome of a standby's later resume is compared with that standby's first resume.
- In 3 of 100,000 seeds the oracle expected packets from a track whose publisher had just asked to mute it. A review found the first exemption too broad, so
  it now lasts 2.5 s and does not reset the flow's state.
