# A repeated offer id cost a node 1.6 cores

The independent tester of rooms repeated a 44-byte offer whose stored answer had 340 kB. The node encoded and compressed that answer each time, and its limiter charges only inbound bytes.

Charging the reply would still allow useless work. A connection delivers in order or closes, so a replica now sends each reply once per connection. This costs a correct client nothing.

The same tester showed that a banned student's standby tickets displaced the class's standbys. Replicas have no tickets: a link needs a live session, and a session has one link per replica.

Two tests of clients that do not read had used this amplification to fill the node's queue. They now send new offers, which are throttled, so the slow reader takes a message every 500 ms instead of every 20 ms.
A review found that weaker. The memory test therefore also has the original client, which must get one reply, and one that reads every 20 ms while it sends smaller offers, which must be disconnected.

Test: `TestRepeatedOfferIsAnsweredOncePerConnection`.
