# A thin WebRTC endpoint instead of pion's PeerConnection

## Problem
Both sides must offer on one transport and roll back in a collision, and forwarding should cost a quarter of LiveKit's CPU time.

## Options
| | pion `PeerConnection` | Own endpoint on pion's stun, dtls, srtp, rtp, rtcp and sdp |
| --- | --- | --- |
| Rollback | Returns an error (v4.2) | Ours to write |
| Offer and answer with 80 sections | 16 to 20 ms | 0.5 to 0.7 ms to parse |
| Packets per CPU-second, 269 participants, 32 cores | 20,000 to 28,000 (as used by LiveKit) | 126,000 for a bare batched loop |

The second was chosen. The cost is that we own ICE-lite, RTCP and loss repair, so an unmodified pion `PeerConnection` and Chromium are
used as outside judges.

## Moving a transport to another node
Measured with Chromium 156: copying SRTP keys to the new server gave a decoded frame in 111 to 123 ms, a new connection in 225 ms, and an idle
standby connection in 36 ms. Copied keys were rejected: a woken owner and its successor could use one GCM nonce twice, and a wrong rollover
counter kills a stream silently. Every owner therefore makes new keys.
