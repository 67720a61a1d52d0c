# A drain took effect after its key had got a 404

**Found by** the independent tester of the recorded histories, who read the code.

**Symptom.** A drain failed with 503, and its repetition got 404 because the node had been swept. Once the node was back, a delayed copy drained it.

**Cause.** The key already had the receipt of its first attempt, and a receipt is never replaced.

**Fix.** The refusal goes to a second receipt, as a move's result does, and each attempt reads it.

**Cost.** One more store read for each attempt of a drain with a key.

**Test.** `TestRefusalOfARepeatedDrainIsSaved`.
