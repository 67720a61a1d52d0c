# A planned move overtook a link's first handshake

The simulator lost a packet in seed 28551. A subscriber in a room without tracks reported its link to the target as ready, which needs no handshake then. A track was published just before the claim,
and its publisher switched before that subscriber's transport had connected.

The target already delayed its claim, by at most 1 s, for links that were still negotiating. It now also waits for the first packet on each link that has a stream. That covers every SDK, which a change of `ready` would not.
A move right after a handshake can take one tick of 100 ms longer.

Test: `TestStandbyIsNotPreparedBeforeTheHandshakeOfALinkWithStreams`.
