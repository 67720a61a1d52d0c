# A mute's event discarded the keyframe that followed the unmute

**Found by** the independent tester of the clients. It was a regression of [keeping the wait of a planned move out of mutes](stale-backlog.md#regression-the-wait-and-mutes).

**Symptom.** A camera was muted for 30 ms as a planned move switched the media. A Go subscriber with slow signaling got only interframes afterward, in 16 of 16 rooms.

**Cause.** The mute's event arrived while the keyframe of the unmute was held, and discarded it. The transport had received it, so it requested no other.

**Options.** Delivering the held packets would play media after a confirmed mute again. The SDK cannot tell on which side of the mute they were sent.

**Fix.** Every discard of held or released packets requests a keyframe.

**Cost.** The request repeats while the track is still muted, once a second after the first eight times.

**Test.** `TestKeyframeThatAMuteDiscardsIsRequestedAgain`.
