# The pace of links to new standbys

## Problem

When one of three zones is lost, a third of the rooms move, and another third lose their standby. Two thirds of all clients then open a link at once: a TLS handshake, an SDP exchange and a DTLS handshake each, about 2 ms of a node's CPU time.
In the overload model that is harmless, because its nodes have 11 times the CPU time that their signaling needs. At the peak, the machines were 31% idle before the zone was lost.

We gave the model's nodes a multiple of their steady CPU time for 12 s, and lost a zone at the start (15 nodes of 750 clients). With 3 times, the handshakes delayed the owners' messages until clients reconnected, which added handshakes.
The cluster had not recovered 12 s after its CPU time returned. Media had been restored in the first second; the optional work destroyed it.

## Options

| Option | Result |
| --- | --- |
| A fixed rate | Not built. A rate that is safe for a starved node leaves rooms on an idle cluster without a second link for 10 s and more |
| A window of 200 linking clients, as in a drain | Not built. A node with 0.1 spare cores needs 3 s for 200 clients, and clients reconnect after 500 ms of silence. It also needs a new field in the feed's reply |
| A rate that follows the latency of lease renewals | Not built. It shows only this node, and a zone often takes the store's leader with it |
| **A rate that follows the duration of feed calls** | A feed passes through the schedulers of both nodes, and works with nodes of 22e1635 |

An owner feeds a new standby at once, so it can take the room. Only the naming to the clients waits. 100 clients link without a wait. The rate starts at 100 a second, doubles every 500 ms, and halves for each feed that takes 50 ms, down to 25.
A handover keeps its own pace. The constants are the first ones tried.

## Result

| CPU time, as a multiple of steady | Client-seconds without media: before; after | Client connections: before; after | Needless moves: before; after |
| --- | --- | --- | --- |
| 11 | 0; 0 | 7,662; 7,662 | 0; 0 |
| 4 | 6; 6 | 7,662; 7,662 | 0; 0 |
| 3 | **168,239; 16** | 573,374; 7,662 | 325; 0 |
| 2.5, for 20 s | Not run; 16 | 7,742 | 0 |

The price: an idle owner takes 1.8 s to name the standbys of 1,000 clients, and 0.5 s for 200. A room that loses its new owner meanwhile moves by a cold resume.
`second-fault`, whose nodes have about 20 clients, is within the burst: the p99 after its second pause was 1.6 s before and 1.3 s after, in one run each.

The state that the burst led to had other triggers too. [The gate for TLS handshakes](tls-handshake-gate.md) ends it.
