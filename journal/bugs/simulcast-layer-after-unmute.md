# A static simulcast screen stayed at its smallest layer after an unmute

**Found by** the independent tester of the clients.

**Symptom.** A Go publisher's screen with three layers was published muted, or moved while muted. After the unmute everyone had 180p until the next slide, in 8 of 8 rooms.

**Cause.** The node had never received the larger layers, so they were not live. It requested only the layer that its downlinks waited for, and the demand for all three was unchanged.

**Options.** A node that requests every layer at an unmute would repeat that forever for a stopped layer, and a browser answers each request on all layers.

**Fix.** When an unmute is saved, the Go SDK asks the encoder for a keyframe of every running layer.

**Cost.** An unmute of a simulcast track can take one more keyframe for each layer.

**Test.** `TestSavedUnmuteRequestsAKeyframeOfEveryLayer`.
