# The Go SDK chose paths that carry no media

**Found by** the independent testers of the Go SDK and of public bug reports.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Behind a filter that passes STUN but not DTLS, it never tried TCP | An answered check validated UDP for good | A check that is answered 4 s into an unfinished handshake moves the transport to TCP |
| On TCP, a false network hint lost 0.6 s of audio | A rebind sent on a new UDP socket at once | On TCP, a rebind probes both protocols and keeps its socket until one answers |
| With a dialer that refuses UDP, a switch took 9 s | The failed dial left the search at the 10 s interval for UDP | The same probes |
| `SendLimit` collapsed after a switch to a network with more delay | The estimator kept the old base delay | A new socket resets it, as a new address does on the node |

**Cost.** A transport whose handshake stalled for another reason stays on TCP while that works, because a check cannot show that a filter is gone.
The first version stayed there even when TCP was dead, and repeated a failed dial only every 2 s, as the tester of this fix showed. A false hint on a congested
link removes the limit until the congestion is measured again.

**Tests.** `TestConnWithoutUsableUDPConnectsAndRebindsOverTCP` and `TestNewSocketForgetsTheSendLimit`.

## The transport stayed on filtered UDP

**Found by** a developer, while restoring an assertion of that test which had been disabled for the filter that passes only STUN.

**Symptom.** After TCP had failed for a moment, the transport moved to UDP, whose checks were answered. It stayed there for good, `connected` and without media.

**Cause.** Only an unfinished handshake counted as evidence of a filter, and the handshake had finished over TCP.

**Fix.** A transport that has fallen back to TCP because of a filter keeps probing TCP every 2 s while it is on UDP, and returns when TCP answers.

**Cost.** Such a transport prefers TCP even on a later network without the filter.
