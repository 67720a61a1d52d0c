# Replacing the cluster's key split the cluster

**Found by** a user trial of the manual.

**Symptom.** While the nodes restarted with a new key, a moderation failed with `retry` whenever the owner had the other key. Half of the nodes refused the backend's token, and
the receiver refused half of the webhooks. Rooms moved as after a crash.

**Cause.** A node had one key. Peer calls, heartbeats, the admin and metrics tokens and the webhook secret are all derived from it, and the store id between peers includes its hash.

**Options.**
1. **Trust the host certificate in place of the peer token.** It repairs peer calls only, and only with TLS.
2. **Reload the key file, and remember the previous key.** A node that gets the file late still refuses the others, a restart forgets the old key, and nothing revokes it.
3. **Two lines in the key file.** The previous release reads them as one key.
4. **A second key that is only accepted.** Built. No single restart can do: the first node to use the new key needs peers that already accept it.

**Fix.** With `secondary-key-file`, a node accepts the secrets of both keys, and a webhook carries both signatures, as Standard Webhooks specifies. Peers compare only the store's own id,
because the bearer token already proves the key.

**Cost.** A replacement takes three rolling restarts instead of one.

**Tests.** `TestModerationAndWebhooksWorkWhileTheClusterKeyIsReplaced` and `TestHeartbeatOfTheSecondaryKeyIsAccepted`.
