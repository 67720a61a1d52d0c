# A certificate with a byte order mark broke the member, and invalid URLs were accepted

**Found by** the independent tester of operations.

**Symptom.** With a BOM in the host's `cert.pem`, the node was ready, while every new handshake with the member failed and its next start did too.
A node also became ready with port 99999 in `advertise-url` or `webhook-url`, or with `wss://0.0.0.0`.

**Cause.** The node trims its PEM files, but etcd reads the member's from their paths. `url.Parse` accepts any digits as a port.

**Options.** etcd's Raft transport takes only a `TLSInfo`. Trimmed copies of the files would put the private key in a second place, and need a reload of their own.

**Fix.** The member sets the unexported parser of `TLSInfo` through reflection, so `cert.pem` and `key.pem` are read as by a node. An etcd version without that field fails every TLS test.
etcd has no such hook for `ca.pem`, and silently skips an authority after a BOM. The member reads that file only when it starts, and now refuses it with an error that names the cause.
All three URL settings need a port from 1 to 65535 or none, and an advertised host must not be an unspecified address.

`token-keys: ""` still selects the default, because refusing it would stop nodes that work with that file today.

**Tests.** `TestMutualTLS` renews to files with a BOM, and then rejoins a member with them. `TestAuthorityThatEtcdWouldSkipIsAnError`, and the invalid settings in the node's `config_test.go`.
