# An unmute suppressed the keyframe of a restarted layer

**Found by** the independent tester of the SDK fixes. It was a regression of the fix for [a layer after an unmute](simulcast-layer-after-unmute.md).

**Symptom.** A subscriber enlarged a static simulcast screen during its mute. After the unmute it stayed at 180p until the next slide, in 8 of 12 rooms.

**Cause.** The unmute requested a keyframe of every layer. A stopped layer's request was discarded, but began the 200 ms interval between requests, which then suppressed the request of the layer's restart. The requests of a move could do the same.

**Fix.** A layer's restart requests its keyframe without the interval.

**Cost.** At most one more keyframe for each restart.

**Test.** `TestSavedUnmuteRequestsAKeyframeOfEveryLayer`.
