# A member started with a certificate that its peers refuse

**Found by** the independent tester of the operator's tools.

**Symptom.** A member whose certificate allowed only server use started, and waited without naming the cause.

**Cause.** Only nodes checked their own certificate.

**Fix.** A member of several exits at startup unless the extended key usage allows both uses. It checks neither the chain nor the expiry, because a running member accepts a replacement for those.

**Cost.** A member with such a certificate exits instead of waiting.

**Limit.** etcd reads a renewed certificate at each handshake, where nothing checks it.

**Test.** `TestMemberRefusesItsCertificateWithoutClientUse`.
