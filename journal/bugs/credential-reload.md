# A reload replaced working credentials

**Found by** the independent testers of operations and of field conditions.

**Symptom.** An expired signaling certificate, or another node's, replaced the valid one with no log line. A node at its descriptor limit forgot every token key, and
answered valid tokens with the final error `invalid_token`.

**Cause.** The reload checked only that the certificate matched its key. The token keys were replaced after any error, so that a removed key could not stay valid.

**Fix.** A new certificate must not lose the validity or the advertised host name that the current one has. The check is relative, because a proxy may serve
the advertised name with its own certificate. After `EMFILE`, `ENFILE`, `ENOMEM` or `EIO`, the node keeps its keys.

**Cost.** A key that is removed during such an error stays valid until the next complete reload.

**Tests.** `TestSignalingCertificateIsNotReplacedByOneThatClientsRefuse` and `TestPartialValueSurvivesADescriptorShortage`.
