# An offer with a rejected section failed the transport

**Found by** an independent tester with a raw client. An offer with `m=audio 0 UDP/TLS/RTP/SAVPF 0` and no `a=mid`, as Firefox can send, got `transport_failed`.

**Cause.** The parser required a mid in every section, although a rejected section is outside the BUNDLE group and needs none.

**Fix.** A disabled section may omit it. Its index identifies it, so the answer keeps the mid that the section had, or has none. We did not run Firefox.

**Tests.** `internal/rtc/negotiation/rejected_test.go`.
