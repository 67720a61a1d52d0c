# SRTP indexes

**Problem.** AES-GCM fails completely if two different packets share a key, SSRC and index. Mute, a moved uplink, a
publisher's sequence jumps and retransmissions all change which source packet maps to which downlink index. State per SSRC
must also be freed when a stream ends.

**What pion/srtp 3.1.3 does** (read from its source). A `Context` guesses the rollover counter from the sequence number when
encrypting too, and its two per-SSRC maps have no delete.

| Option | Verdict |
| --- | --- |
| One `Context` per direction, used as intended | Leaks per SSRC, and the sender's index is a guess |
| One `Context` per stream | Frees state, but costs two AES-GCM key schedules for each of about 60 streams per transport. Not built |
| Our own RFC 7714 | Would save two map lookups and a header parse per packet, at the price of home-made cryptography. Not built |
| **`SetROC` before every operation, our own replay window, a new `Context` after 32 closed SSRCs** | Chosen. The context holds nothing that matters |

Measured: 0 allocations per forwarded packet, 60 KB per transport with 39 downlinks, and under 50 KB of growth in 5,000 publish cycles
(the test's bound).

**Rules, and the first ideas that they replaced.** Each flaw was found on paper, before any test.
- A downlink is a series of disjoint segments with constant offsets. The uplink's replay window gives one packet per source index.
- First idea: free a downlink's state when the table drops it. Wrong: unsubscribe and subscribe can both commit before the
  renegotiation, and the same SSRC would restart at index 0. The last 128 closed SSRCs now continue exactly. Older ones are folded
  into a floor for new streams, and those that ended above 32,768 are kept, so that the floor stays in rollover counter 0.
- First idea: queue plaintext from the cache and encrypt at flush, as the forwarding spike queued plaintext. Wrong: the cache can reuse
  that buffer within the batch, and a retransmission would encrypt other bytes under an old index. A queued payload is a copy.
- First idea: cap the size of one sequence jump. Not enough: 250 per packet passes 32,768 in under 3 s of audio while a subscriber is
  away. Skipped indexes have a rate limit instead, and the server stops sending to a client that has been silent for 6 s.
- An uplink can be negotiated long before it is committed, so its first packet may not have rollover counter 0. After an
  authentication failure a receiver tries one higher counter, cycling through 8.
