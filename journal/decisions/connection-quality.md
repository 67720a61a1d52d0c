# Connection quality

## Problem
A tutor could not tell that a student had a bad link, or whose side was at fault. A student without a picture for most of a lesson was `connected`.

## Who measures
| Option | Verdict |
| --- | --- |
| Each client, from `getStats`, and the node relays it | Not built. It needs the logic in both SDKs and a message from every client. The released SDKs would have no rating, and a client could claim anything |
| **The node** | Built. It already has the gaps of each uplink, the feedback on each downlink, the round trip and its own pauses |

The node cannot see a publisher that lowers its bitrate for a slow uplink or CPU. A layer that stops is no evidence, because a change of the source's size or of `maxKbps` looks the same.

Loss is counted before repair. After it, a link that loses a fifth of its packets looks almost perfect, although every repair costs a round trip of delay.

## What is sent
| Option | Verdict |
| --- | --- |
| Everyone's rating at an interval | Not built. It grows with the square of a room's size even while nothing happens |
| Only the changes | Not built. A new connection and each move would need everyone's entry, and the node would keep a map for each connection |
| **The complete list of those who are not good, at each change** | Built. A healthy room costs one empty message per connection and activation |

If everyone is degraded at once, as on one school's Wi-Fi, the list has the room's size. A connection therefore waits 100 ms for each entry that it was sent, and then gets the latest list.
That bounds a client at ten entries a second, and 45,000 clients at 450,000, or about 0.5 MB/s for each of 60 nodes. That needs every list to change at every sample, which the hysteresis makes unlikely.

## Across a move
A new node knows nothing for its first seconds. If its silence meant `good`, every indicator would flicker at each failover. Clients instead keep the last list until the new node sends its first, after two samples.
