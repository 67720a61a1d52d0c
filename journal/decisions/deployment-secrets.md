# Secrets and their rotation

## Problem

One key signed tokens and authenticated peers, so a compromised backend could also order handovers. No port had TLS, and a new key needed a restart.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Format of token keys | A directory with one file per `kid`. The extension selects secret or public key, so a damaged PEM file never becomes an HS256 secret | A JWKS URL: joins would depend on the backend being up. A JWKS file: openssl does not write one |
| Reloading | Poll every 2 s, and keep the last valid value | SIGHUP: Kubernetes sends none when a secret changes. Reading at each handshake: it fails between the writes of the certificate and its key |
| An invalid file among the token keys | Only that key is refused | Keeping the last valid set, as at first: a stray file kept a removed key valid |
| Revoking a host certificate | Replace the authority through a `ca.pem` that lists both. It needed a test and no code | A list of revoked certificates: etcd's two ports and the peer port would each need it, and open connections would have to be closed too. Not built |
| Reloading the CA | No; it takes a rolling restart, as in etcd | Go's TLS client has no hook for its roots, so it would take `InsecureSkipVerify` and our own verification |
| A host certificate with the wrong name or CA | The node does not start | Starting anyway: probes would count as silence, and only the first crash would reveal it |
| The private port | Off unless set | A default port, on which the nodes of a local cluster would collide |
| Values in the settings file | Converted to command-line syntax | Passing YAML types to kong, which reads `resume-window: 30` as 30 ns |

## Rehearsal

docs/deployment.md was followed without systemd, with a release archive and its example addresses on the loopback interface of a network namespace. One node ran behind nginx 1.22.
Each figure is from one run.

| Step | Result |
| --- | --- |
| Rolling restart of all members and nodes under one audio stream | 1,298 of 1,298 packets |
| The same for the nodes, with a new cluster key | The session survived; 945 of 968 packets |
| coturn 4.6 with a credential from a `welcome` | It relayed, and refused a wrong password |
| Prometheus with the shipped configuration | All 6 targets up, and all 19 dashboard queries returned series |

It found one defect: the archive's version was `(devel)`, because the builder's Go settings turned off VCS stamping. The script now forces it.
