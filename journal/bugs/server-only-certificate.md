# A reload accepted a host certificate that peers refuse

**Found by** the independent tester of operations.

**Symptom.** After a renewal with `extendedKeyUsage=serverAuth` only, the node counted no failed reload, and its new connections to other nodes failed with `bad certificate`.

**Cause.** `x509.Certificate.Verify` checks only server use by default.

**Fix.** The chain is verified once for each use, because a list of uses accepts any one of them.

**Cost.** A node no longer starts with such a certificate. etcd reads a store member's certificate at each handshake, without this check.

**Test.** `TestHostCertificateNeedsServerAndClientUse`.
