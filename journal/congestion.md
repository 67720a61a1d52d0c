# Keeping audio on a small link

**Problem.** A member of a 40-person class receives 4.6 Mbit/s, of which 0.7 is audio. On a 1 Mbit/s link four of five packets of every stream are lost.

| Option | Verdict |
| --- | --- |
| pion's GCC estimator | It runs goroutines and a pacer per transport and allocates per packet. It also assumes an encoder that follows its estimate, whereas we can only turn streams on and off. Not tried |
| Loss in receiver reports | One report a second is too slow for 2 s, and it cannot tell a deep queue or random loss from congestion. Not tried |
| Transport-wide feedback with a threshold detector | Built. It costs 8 bytes a packet and ten feedback messages a second |

pion/rtcp allocates for every packet that feedback covers, so we read and write that one message ourselves and test it against pion in both directions.

The only way to probe without RTX or padding is to resume a stream, which costs its publisher a keyframe.

## Link model (`internal/congestion/link_test.go`), audio loss before retransmission
| Detector | 1 Mbit/s with a queue of 30 ms | 100 ms | 1 s |
| --- | --- | --- | --- |
| A standing queue of 50 ms, or 15% loss | 3.9% | 0.03% | 0 |
| Also 5 ms and two losses, once the link is limited | 0.6% | 0.06% | 0 |

The second rule applies only to a limited link, because random loss and a few milliseconds of drift would otherwise pause video on a healthy one.

## What a review found
- Behind a queue of 3 s, feedback named only packets that the history had dropped, so the estimator saw nothing and 40% of the audio was lost for good. Stale feedback now lowers the limit.
- **A retransmission got a new transport-wide number under the same AES-GCM nonce**, which reveals the authentication key. Every test passed, because receivers accept
  it. Retransmissions are now identical to the original. No release had this fault.
