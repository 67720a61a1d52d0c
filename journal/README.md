# Journal

The journal records why rsfu is built as it is: each problem, the options with their numbers, and the wrong guesses.
An entry describes the code of its time, and names commits by hash. [The changelog](../CHANGELOG.md) maps releases to commits,
and [the manual](../README.md#documentation) describes the present.

Give each new entry a line here, and mark the entries that it supersedes.

## Decisions

### Ownership and failover

- [Replicas: media that does not wait for ownership](decisions/replicas.md)
- [etcd, a renewed record as the lease, and takeover on a client's request](decisions/store-and-leases.md). **Partly superseded** by [heartbeats](decisions/failure-detection.md), which detect most failures before the lease does
- [One head start, and no stored standby](decisions/stored-standby.md)
- [The parts of the agent](decisions/agent-split.md)
- [Failure detection between nodes](decisions/failure-detection.md)
- [Hosts that stop their nodes](decisions/noisy-hosts.md)
- [Discarding what queued while a node had no permit](decisions/forwarding-permit.md)
- [Stopping an owner that has lost the store](decisions/stale-forwarding.md). **Partly superseded** by [the permit](decisions/forwarding-permit.md)
- [The cost of votes and of calls between nodes](decisions/votes-and-peer-calls.md)
- [Reports of waiting sessions go only to their owner](decisions/reports.md)
- [A relay instead of relocation](decisions/relay.md)
- [The pace of links to new standbys](decisions/standby-link-pace.md)
- [Where the time goes in a store's stall, a second fault and a relay](decisions/staying-up-measurements.md)
- [What a standby holds, and how a handover ends](decisions/standby-and-handover.md). **Superseded** by [replicas](decisions/replicas.md)
- [Media is presence](decisions/media-presence.md)

### Restore time

- [Where a restore's time went in release 22e1635](decisions/time-to-restore.md)
- [Restoring 800 participants in 250 ms](decisions/restore-time.md). **Partly superseded** by [replicas](decisions/replicas.md)
- [The restore tail on lossy links](decisions/restore-tail.md)
- [Time from a new transport to usable video](decisions/media-restore-time.md)
- [Hedged audio](decisions/hedged-audio.md)
- [Index grants](decisions/index-grants.md)
- [The moving transport, end to end](decisions/moving-transport.md)
- [How much of an outage to resend, and how fast](decisions/outage-resend.md)
- [One winner per grant, also after a restore of the store](decisions/two-winners.md)
- [Shadow checkpoints](decisions/shadow-checkpoints.md). **Superseded** by [a stream's state](decisions/stream-state.md)
- [Copying the uplink to the standby, or a keyframe](decisions/uplink-copies.md)
- [What a stream's state is](decisions/stream-state.md)
- [Moving a browser's transport](decisions/browser-ice.md)
- [A network switch](decisions/network-switch.md)

### Placement and overload

- [Placement and rebalancing](decisions/placement.md). **Partly superseded** by [measured load](decisions/measured-load.md) and [the planner](decisions/planner.md)
- [One planner, relief, and the pace of joins](decisions/planner.md)
- [Regions](decisions/regions.md)
- [Cells](decisions/cells.md)
- [Restoring a cell](decisions/restored-cell.md)
- [Measured load](decisions/measured-load.md)
- [Moves away from running nodes](decisions/move-budget.md)
- [An overloaded node lowers the cameras' bitrate first](decisions/camera-reduction.md)
- [An overloaded node asks for audio packets of 60 ms](decisions/long-audio-packets.md)
- [One controller for a node's overload](decisions/overload-controller.md)
- [Joins and media on an overloaded cluster](decisions/overload.md). **Partly superseded** by [the overload controller](decisions/overload-controller.md)
- [Limits before authentication](decisions/admission-limits.md)
- [A gate for the clients' TLS handshakes](decisions/tls-handshake-gate.md)
- [Bounding what a node holds for its clients](decisions/signaling-buffers.md)
- [Logging without waiting](decisions/log-queue.md)

### Rooms, moderation and webhooks

- [Breakout groups as one map in the roster](decisions/groups.md)
- [Rooms of 250: a selection for each client, and spare streams](decisions/large-rooms.md)
- [Quality records travel with the standby's feed](decisions/quality-records.md)
- [Two recorders overlap in a planned change](decisions/recorder-succession.md)
- [The room as an immutable value over a fenced log](decisions/room-log.md)
- [Bounding a log, and rooms that cannot run](decisions/room-limits.md)
- [Acknowledgements in a burst](decisions/acknowledgement-time.md)
- [Canceled joins and leaves](decisions/canceled-joins.md)
- [Durable and lossy messages](decisions/messages.md)
- [The store's size once messages expire](decisions/message-retention.md)
- [Attributes](decisions/attributes.md)
- [Hidden participants and the recording mark](decisions/hidden-participants.md)
- [The recorder](decisions/recorder.md)
- [Moderation that a reconnect, a reload or a retry cannot undo](decisions/moderation.md)
- [Five ways around moderation](decisions/moderation-bypasses.md)
- [Making a plain admin write safe](decisions/plain-admin-writes.md)
- [Webhooks as an outbox in the room's log](decisions/webhooks.md). **Partly superseded** by [the backlog](decisions/webhook-backlog.md)
- [Keeping undelivered webhooks for three days](decisions/webhook-backlog.md)
- [Skipping a refused webhook](decisions/refused-webhooks.md)
- [The gate for stored format 3](decisions/format-3.md)

### Media

- [A thin WebRTC endpoint instead of pion's PeerConnection](decisions/own-webrtc-endpoint.md)
- [Which SDP the server writes](decisions/sdp-subset.md). **Partly superseded** by [simulcast](decisions/simulcast.md) and [H.264](decisions/h264.md)
- [Rollback, collisions and lost messages](decisions/negotiation-state-machine.md)
- [When a collision has settled](decisions/settled-collisions.md)
- [Ending a track whose offer was rejected](decisions/rejected-tracks.md)
- [SRTP indexes](decisions/srtp-index-safety.md)
- [Panics during a DTLS handshake](decisions/dtls-panics.md)
- [The source address of replies](decisions/reply-source-address.md)
- [One package for codecs](decisions/codec-seam.md)
- [H.264 beside VP8](decisions/h264.md)
- [Simulcast and the choice of layers](decisions/simulcast.md)
- [Omitting the smaller layers](decisions/layer-omission.md)
- [Announcing the video limit](decisions/video-limit.md)
- [Keeping audio on a small link](decisions/congestion.md)
- [Loss repair under overload](decisions/media-loss-repair.md)
- [Retransmission without nonce reuse](decisions/uplink-rtx.md)
- [Audio toward browsers](decisions/audio-repair.md)
- [Synchronizing audio and video](decisions/audio-video-sync.md)
- [Connection quality](decisions/connection-quality.md)
- [When the Go SDK falls back to TCP](decisions/tcp-fallback.md)
- [Congestion on TCP](decisions/tcp-congestion.md)
- [Audio delay over TCP](decisions/tcp-audio-delay.md)
- [Packets per CPU-second](decisions/forwarding-cost.md)
- [Memory per participant](decisions/memory.md)

### SDKs

- [Finding the owner: many seeds, load balancers, hints and DNS](decisions/reconnect-search.md). **Partly superseded** by [the search's budget](decisions/search-budget.md)
- [A client with media does not search, and a search has a budget](decisions/search-budget.md)
- [Continuous tracks and the payload limit in the Go SDK](decisions/continuous-tracks.md)
- [Moving a browser between transports](decisions/browser-transports.md). **Partly superseded** by [replicas](decisions/replicas.md)
- [Stopping, muting and closed objects in the browser SDK](decisions/browser-lifecycle.md)
- [Redialing from a browser during an outage](decisions/browser-redialing.md)
- [Joining again after an expiry](decisions/browser-rejoin.md)
- [Slides and the speaker on a small link](decisions/slides-on-a-small-link.md)
- [Simulcast in the browser SDK](decisions/browser-simulcast.md)

### Store and deployment

- [Group commit, and what else limits the store](decisions/group-commit.md)
- [One compaction in flight](decisions/one-compaction.md)
- [Store requests that survive a frozen member](decisions/store-hedging.md)
- [Believing only a majority of members](decisions/store-majority.md)
- [Raft streams in TCP backoff](decisions/raft-streams.md)
- [Restarting a store member whose disk may be old](decisions/store-restart-rule.md)
- [A store member with an empty or old disk](decisions/store-rejoin.md). **Partly superseded** by [the restart rule](decisions/store-restart-rule.md)
- [A store member with a corrupt database](decisions/store-corruption.md)
- [Secrets and their rotation](decisions/deployment-secrets.md)
- [Version numbers, and installing outside the checkout](decisions/versions.md)

### Tests and tools

- [A simulator beside real processes, and proof that both can fail](decisions/finding-bugs.md)
- [The recorded history and its checker](decisions/history-and-checker.md). **Partly superseded** by [one checker](decisions/one-checker.md)
- [One history format and one checker](decisions/one-checker.md)
- [Checking replicas, links and layers](decisions/checking-replicas.md)
- [The final audit of a long run](decisions/final-audit.md)
- [Measuring and checking what users see](decisions/restore-measurement.md)
- [Making a paused owner attempt a stale write](decisions/provoking-stale-writes.md)
- [A model of 60 nodes in which work takes time](decisions/overload-model.md)
- [Emulating networks without root](decisions/network-emulation.md)
- [Testing the deployment on the kernel's network stack](decisions/network-tests.md)
- [The load generator's CPU time](decisions/load-generator-cost.md)
- [Spreading the load generator over processes](decisions/load-generator-processes.md)
- [Merging the reports of many generators](decisions/merging-generators.md)
- [Running the checks side by side](decisions/parallel-ci.md)
- [Making one run of the checks reliable: injected stalls, and the tests that changed](decisions/reliable-ci.md)
- [An independent check of the promises](decisions/independent-check.md)
- [An independent check of changed tests](decisions/independent-check-of-changed-tests.md)
- [A second independent check of changed tests](decisions/independent-check-of-changed-tests-2.md)
- [A third independent check of changed tests](decisions/independent-check-of-changed-tests-3.md)
- [An independent check of cells](decisions/independent-check-of-cells.md)
- [An independent check of the features together](decisions/independent-check-of-combinations.md)
- [An independent check of hedging, reports, votes and messages](decisions/independent-check-of-hedging.md)
- [An independent check of the index grants](decisions/independent-check-of-index-grants.md)
- [An independent check of moving transports, groups, large rooms, regions and cells](decisions/independent-check-of-moving-transports.md)
- [An independent check of the relay, hidden participants and attributes](decisions/independent-check-of-the-relay.md)

### Measurements

- [The peak on many machines](decisions/peak-runs.md)
- [Cells at size](decisions/cells-at-size.md)
- [The peak with real media at 22e1635](decisions/peak-with-media.md). **Superseded** by [later runs](decisions/peak-runs.md)
- [The whole peak: 60 nodes and 45,000 participants](decisions/peak.md). **Superseded** by [the runs with real media](decisions/peak-runs.md)
- [The comparison with mediasoup, and the fixed costs](decisions/mediasoup-comparison.md)
- [Browsers beside LiveKit](decisions/browsers-beside-livekit.md)
- [The figures of the releases without replicas](decisions/figures-of-0.1.0.md). **Superseded** by [the current ones](../docs/performance.md)
- [The baseline](decisions/baseline.md)

## Bugs

These are sorted by file name. [Known issues](../docs/known-issues.md) lists what is still open.

- [Concurrent admin reads delayed commits](bugs/admin-reads-delay-commits.md)
- [aiortc drops the start of a track on a reused section (open)](bugs/aiortc-reused-section.md)
- [A byte order mark hid an appended authority](bugs/appended-authority-bom.md)
- [The command line changed a name that was not UTF-8](bugs/argument-not-utf8.md)
- [Audio can be out of order in a planned move to a faster path (open)](bugs/audio-order-in-a-move.md)
- [A keyframe waited behind seconds of video after a switch to a slow link](bugs/backlog-after-switch.md)
- [A stalled node's video backlog freezes a later return to it](bugs/backlog-freezes-a-return.md)
- [A ban created a room named `..`](bugs/ban-creates-unaddressable-room.md)
- [A page that was blocked for 3 s lost its WebSocket](bugs/blocked-page-connection.md)
- [A blocked page expired after a move](bugs/blocked-page-expiry.md)
- [A blocked page without media loses its WebSocket (open)](bugs/blocked-page-without-media.md)
- [An unreachable neighbor blocked a media worker](bugs/blocked-send.md)
- [Media took 3 s to return when both nodes of a room failed](bugs/both-nodes-fail.md)
- [A browser waits for `failed` before it replaces a broken media flow](bugs/broken-media-flow.md)
- [A burst of early copies diverts a stream](bugs/burst-of-copies-wins-path.md)
- [A client without media tries one node at a time](bugs/candidates-tried-in-turn.md). **Superseded** by [the relay](decisions/relay.md)
- [A carried delay outlasted the skew that it corrected](bugs/carried-delay-skew.md)
- [A claim `Room` replaced the claim `room`](bugs/case-insensitive-claims.md)
- [The checker passed a needless video pause](bugs/checker-needless-pause.md)
- [The checker allowed more than the documents](bugs/checker-tolerances.md)
- [Chromium cannot add simulcast after it receives a video](bugs/chromium-late-simulcast.md)
- [A planned move overtook a link's first handshake](bugs/claim-before-handshake.md)
- [A class stayed linked to a candidate that could not get the room](bugs/class-linked-to-candidate.md). **Superseded** by [the relay](decisions/relay.md)
- [The classroom showed a frozen classmate without the `subscribe` grant](bugs/classroom-frozen-tile.md)
- [The example classroom rejoined after Leave, and had dead ends](bugs/classroom-recovery.md)
- [A client that reaches only nodes that cannot take its room has no media](bugs/client-at-unusable-nodes.md)
- [A close kept a banned student's mutes and withdrawn grants](bugs/close-keeps-restrictions.md)
- [Replacing the cluster's key split the cluster](bugs/cluster-key-replacement.md)
- [A cold resume floods a small link](bugs/cold-resume-floods-link.md)
- [A collision lasted through several owners](bugs/collision-across-owners.md)
- [A ban was confirmed while nodes of a lost store still forwarded](bugs/confirmation-after-store-loss.md)
- [Consecutive picture ids hid late frames in a planned move](bugs/consecutive-picture-ids-hide-late-frames.md)
- [After a restart of a whole cluster in containers, every moderation was unconfirmed](bugs/container-restart-unconfirmed.md)
- [Overtaking copies from changing ports caused keyframes](bugs/copies-from-many-ports.md)
- [The Go SDK waited for an owner that had crashed](bugs/crash-during-planned-move.md)
- [A reload replaced working credentials](bugs/credential-reload.md)
- [A token's `crit` header was ignored](bugs/critical-token-header.md)
- [Three faults of the deployment files](bugs/deployment-files.md)
- [A client with a round trip over 1 s could never reconnect](bugs/dial-timeout.md)
- [Video stayed undecodable after an outage during a room's return](bugs/discarded-retransmission.md)
- [One distant client kept a room from moving for media](bugs/distant-client-blocks-relocation.md). **Superseded** by [the relay](decisions/relay.md)
- [A distant client without media kept moving its room](bugs/distant-client-without-media-moves-room.md). **Superseded** by [the relay](decisions/relay.md)
- [A distant client's join moved the room without a fault](bugs/distant-join-moves-room.md). **Superseded** by [the relay](decisions/relay.md)
- [A repeated drain drained the restarted node](bugs/drain-after-restart.md)
- [A drained node took rooms again after a lost store](bugs/drain-lost-with-store.md)
- [A drain took effect after its key had got a 404](bugs/drain-refusal-not-saved.md)
- [No lost node was swept while every running node was drained](bugs/drained-nodes-do-not-sweep.md)
- [A drained node of the previous release stayed unlisted after a short outage](bugs/drained-old-node-stays-swept.md)
- [A room stayed for 12.6 s on a node whose outgoing media was dropped](bugs/dropped-outgoing-media.md)
- [A return to an earlier store lowered `room_instance`, and could go unreported](bugs/earlier-generation.md)
- [A session expired up to 0.6 s early](bugs/early-expiry.md)
- [An empty environment variable turned a setting off](bugs/empty-variable.md)
- [A drained node never told a client that its session had ended](bugs/ended-session-at-drained-node.md)
- [A client was never told that its session had ended](bugs/ended-session-not-told.md)
- [A session expired while its client waited at a node without the store](bugs/expiry-behind-outdated-node.md)
- [A failed Join left its restrictions on the tracks](bugs/failed-join-keeps-track-state.md)
- [A false report of an activation blocked a drain](bugs/false-activation-report.md)
- [An earlier owner forwarded past a moderation's 200](bugs/false-confirmation.md)
- [Stalled processes were taken for congestion](bugs/false-congestion.md)
- [A drain reported a completion that had not happened](bugs/false-drain-completion.md)
- [An upgrade was finalized beside an isolated old node](bugs/finalize-beside-isolated-node.md)
- [A Firefox microphone was heard twice](bugs/firefox-double-audio.md)
- [In Firefox, every video froze at a move](bugs/firefox-frozen-video.md)
- [Firefox lost its session after 25 s offline](bugs/firefox-offline-delay.md)
- [Firefox played the previous presenter under the next one's track](bugs/firefox-previous-presenter.md)
- [A Firefox publisher lost its synchronization when its room returned to a node](bugs/firefox-stopped-clock.md)
- [A hello just after a crash took the room from the standby](bugs/first-hello-overtakes-standby.md)
- [Mutes starve a forced deletion if the owner runs a57428b](bugs/forced-deletion-starves-beside-old-owner.md)
- [A forced deletion that a busy room refused blamed the store](bugs/forced-deletion-timeout-message.md)
- [Bans stayed unconfirmed after a rollback, although every node was ready](bugs/former-node-of-the-new-generation.md)
- [The Go SDK's local state outlived its cause](bugs/go-local-state.md)
- [The Go SDK chose paths that carry no media](bugs/go-media-paths.md)
- [A subscribe grant during a planned move lost packets](bugs/grant-in-move.md)
- [GStreamer fails on a reused section (open)](bugs/gstreamer-reused-section.md)
- [Held packets outlasted the room's return](bugs/held-packets-outlast-a-return.md)
- [A move hid a long loss of video](bugs/hidden-loss-at-a-move.md)
- [A queued unmute was shown as muted](bugs/hidden-unmute.md)
- [An ICE restart dropped the previous credentials](bugs/ice-restart-drops-previous-credentials.md)
- [Linux's limit on ICMP errors hid a crashed node](bugs/icmp-rate-limit.md)
- [A node with 2 cores dropped audio while one was mostly idle](bugs/idle-core-in-overload.md)
- [The admin API ignored input, and refused a ban at capacity](bugs/ignored-admin-input.md)
- [A forced deletion and a move ignored their idempotency key](bugs/ignored-idempotency-key.md)
- [A planned move interleaved two simulcast layers in one track](bugs/interleaved-layers-in-move.md)
- [An abandoned peer call undid a later admin command](bugs/late-admin-commands.md)
- [A stalled owner's backlog replaced the current node](bugs/late-backlog-replaces-current-node.md)
- [An abandoned close or forced deletion forgot a later mute](bugs/late-close-forgets-mute.md)
- [A late copy kept a stream diverted](bugs/late-copy-holds-path.md)
- [A late forced deletion erased a repeated ban](bugs/late-deletion-erases-repeated-ban.md)
- [An abandoned forced deletion ended the next lesson](bugs/late-forced-deletion.md)
- [A move to a faster path dropped late frames that had another RTP clock](bugs/late-frames-of-another-clock.md)
- [An abandoned join arrived late and ended the next session](bugs/late-join.md)
- [A node of a57428b executes late requests](bugs/late-requests-beside-previous-release.md)
- [An overloaded node shed video too late, and lost audio](bugs/late-shedding.md)
- [An unmute of a session that was left erased a later mute](bugs/late-unmute-erases-saved-mute.md)
- [A planned move flooded a limited link](bugs/limit-lost-in-move.md)
- [Long attempts delayed near clients (partly open)](bugs/long-attempts-delay-near-clients.md). **Superseded** by [the relay](decisions/relay.md)
- [Packets were lost on lossless links](bugs/loss-on-lossless-links.md)
- [`store.lost` was not repeated once the node that saw the loss stopped](bugs/loss-report-needs-survivor.md)
- [A loss that no node survived admitted every old token](bugs/loss-without-a-survivor.md)
- [Old tokens admitted banned users after a lost store, and a short rollback went unnoticed](bugs/lost-bans-admit-old-tokens.md)
- [One lost check moved an idle transport to a new socket](bugs/lost-check-moves-idle-transport.md)
- [A lost reply to a claim stopped the media for a whole store outage](bugs/lost-claim-reply.md)
- [A static screen kept its old slide after a short outage](bugs/lost-last-interframe.md)
- [A user's mute was lost](bugs/lost-user-mute.md)
- [A certificate with a byte order mark broke the member, and invalid URLs were accepted](bugs/member-certificate-bom.md)
- [Ambiguous settings were accepted](bugs/misread-settings.md)
- [A finished slide never appeared, and a long outage blanked the videos](bugs/missing-last-frame.md)
- [Beside a node of the previous release, an isolated half was forgotten after 5 s](bugs/mixed-cluster-confirmation.md)
- [A moderator's mute ended in the next room](bugs/moderator-mute-in-the-next-room.md)
- [A move prolongs a skew that is not yet corrected (open)](bugs/move-before-synchronization.md)
- [A room cannot be moved from a node of a57428b](bugs/move-from-previous-release.md)
- [Clients of the previous release moved a room back and forth](bugs/move-loop-without-links.md). **Superseded** by [the relay](decisions/relay.md)
- [One client moved its room without limit](bugs/move-loop.md). **Superseded** by [the relay](decisions/relay.md)
- [A relocation does not verify media with the previous release](bugs/move-takes-media-from-previous-sdk.md). **Superseded** by [the relay](decisions/relay.md)
- [A room could not be moved to a node of the previous release](bugs/move-to-previous-release.md)
- [The Go SDK lost a mute after a rejected publish](bugs/mute-after-rejected-publish.md)
- [A mute's event discarded the keyframe that followed the unmute](bugs/mute-discards-keyframe.md)
- [A mute during the next Join could crash a Go process](bugs/mute-during-join-crashes.md)
- [The Go SDK forwarded a mute on the wrong condition](bugs/mute-forwarded-on-the-wrong-condition.md)
- [The Go SDK lost a mute of a track that was in no session](bugs/mute-of-a-track-in-no-session.md)
- [Two identities with invalid Unicode became one](bugs/names-with-invalid-unicode.md)
- [A brief stall moved a room](bugs/needless-suspicion.md)
- [Moderation was unconfirmed after a scale-in, or after two host losses in turn](bugs/needless-unconfirmed.md)
- [A planned move interrupted a track that had just been published](bugs/new-track-in-move.md)
- [Sessions had no owner for seconds after overlapping faults (partly open)](bugs/no-owner-after-overlapping-faults.md)
- [A room does not move for media while its owner can feed no node](bugs/no-media-move-without-feed.md)
- [Four wrong answers about nodes](bugs/node-addressing.md)
- [A node with another cluster key ran rooms that nobody could moderate](bugs/node-with-another-key.md)
- [Nodes compacted after 30 s despite a longer `--history-retention`](bugs/nodes-ignore-history-retention.md)
- [The only survivor of three nodes stops forwarding in a store outage (open)](bugs/only-survivor-in-a-store-outage.md)
- [A distant client caused one useless move](bugs/outdated-link-report-moves-room.md)
- [Video is paused for about 4 s after a switch to a small, lossy link](bugs/pause-after-a-lossy-switch.md)
- [The browser SDK lost a pause that preceded its track's event](bugs/pause-before-track-event.md)
- [A planned move took an earlier pause for late frames](bugs/pause-taken-for-late-frames.md)
- [VP8 picture ids jumped across a pause](bugs/picture-id-jump.md)
- [A pinned room started on another node](bugs/pinned-room-on-another-node.md)
- [A publisher of video stayed on an isolated owner, and could expire](bugs/rtcp-of-an-isolated-owner.md)
- [A participant without a media path was listed as `connected`](bugs/presence-without-media.md)
- [A client of the previous release lacked a subscribed track](bugs/previous-sdk-lacks-track.md)
- [An immediate return over a slower path lost frames](bugs/quick-return-loses-a-frame.md)
- [A moderation after a standby's planned restart counted as a failover](bugs/reclaim-alert.md)
- [A room moved although both copies of the move got `no_target`](bugs/refused-move-completes.md)
- [Rejected calls had effects in the browser SDK](bugs/rejected-browser-calls.md)
- [An offer with a rejected section failed the transport](bugs/rejected-section-mid.md)
- [A relocation attempt released the working standby](bugs/relocation-releases-standby.md). **Superseded** by [the relay](decisions/relay.md)
- [A ban during a restart advised removing the restarting node](bugs/removal-advised-for-stopping-node.md)
- [A node trusted the version of its renewal counter, which has no checksum](bugs/renewal-counter-version.md)
- [The documented renewal used a revoked authority](bugs/renewal-with-revoked-authority.md)
- [The load test missed a simulcast keyframe that a retransmission completed](bugs/repaired-keyframe-not-counted.md)
- [In a full store, a forced deletion erased the reopened room](bugs/repeated-deletion-in-full-store.md)
- [A repeated offer id cost a node 1.6 cores](bugs/repeated-offer.md)
- [A replayed STUN check diverted a stream](bugs/replayed-check.md)
- [The reservations of many mutes delayed a ban by seconds](bugs/reservations-delay-a-ban.md)
- [A client resumed into another history](bugs/resume-after-rollback.md)
- [One participant's voice played under another's track](bugs/reused-receiver.md)
- [A repaired packet reused a sequence number of the previous node](bugs/reused-sequence-number-after-a-lost-start.md)
- [A track that the next session reused appeared unmuted, and was not sent](bugs/reused-track-is-silent.md)
- [The documented upgrade steps looped forever in a rollback](bugs/rollback-steps.md)
- [After a rollback, a node with `zone` did not start](bugs/rollback-with-zone.md)
- [A room alternated between two nodes that could not serve it](bugs/room-alternates.md). **Superseded** by [the relay](decisions/relay.md)
- [A screen was paused on a link that could carry it](bugs/screen-paused-on-sufficient-link.md)
- [A room has no media if both of its nodes fail in one store outage (open)](bugs/second-failure-in-store-outage.md)
- [The welcome of a second join skips events](bugs/second-join-skips-events.md)
- [Generated secrets could enter a commit or an image's build](bugs/secrets-in-builds.md)
- [SendLimit collapsed during a store stall](bugs/send-limit-collapse.md)
- [A reload accepted a host certificate that peers refuse](bugs/server-only-certificate.md)
- [A track that the server had unpublished stayed published in the SDKs](bugs/server-unpublish-not-reported.md)
- [A stalled node blocked the other host names of its proxy](bugs/shared-proxy-address.md)
- [CI printed `ok` for tests that did not run](bugs/silent-skips.md)
- [A static simulcast screen stayed at its smallest layer after an unmute](bugs/simulcast-layer-after-unmute.md)
- [A slow browser lost its transport in a large room](bugs/slow-answer.md)
- [Slow commits starved joins and moderation](bugs/slow-commit-starvation.md)
- [A slow keyframe loses video in a planned move](bugs/slow-keyframe-in-move.md)
- [A standby that answered in 350 ms made every moderation unconfirmed](bugs/slow-standby-unconfirmed.md)
- [A move damaged the Go SDK's continuous stream](bugs/spliced-streams.md)
- [A stalled owner's backlog corrupted the Go SDK's streams](bugs/stale-backlog.md)
- [The test of refused stale writes failed now and then](bugs/stale-write-test.md)
- [A starved node delayed and dropped paced video without a pause](bugs/stalled-pacer.md)
- [Two short stalls paused all video](bugs/stalls-shed-video.md)
- [A dead standby connection stayed ready after a network switch](bugs/standby-after-switch.md)
- [Standbys in a store outage](bugs/standby-in-store-outage.md)
- [A standby that no client's media reaches takes a crashed owner's room](bugs/standby-without-media-path.md)
- [Frequent commands starved a write of the command line](bugs/starved-admin-write.md)
- [A static screen kept its old slide after a quick resubscribe](bugs/static-screen-after-resubscribe.md)
- [A static simulcast screen fell to its smallest layer](bugs/static-simulcast-layer.md)
- [A name that was added to `--members` counted as a member](bugs/store-added-member-name.md)
- [The space alarm comes and goes beside a member of the previous release](bugs/store-alarm-beside-previous-release.md)
- [A member started with a certificate that its peers refuse](bugs/store-certificate-without-client-use.md)
- [A damaged compaction revision stopped the store for good](bugs/store-compaction-revision-withholds-snapshot.md)
- [A damaged compaction revision was not repaired once a snapshot had copied it](bugs/store-compaction-revision.md)
- [A corrupt leader outvoted the last intact database with its own snapshot](bugs/store-copied-damage.md)
- [A copy of a repaired database ranked as never damaged](bugs/store-copy-of-repaired-copy.md)
- [A damaged snapshot replaced the last intact copy of a record](bugs/store-damaged-snapshot.md)
- [Damage outside the checksums was copied by a snapshot](bugs/store-damaged-tombstone.md)
- [A digest request deadlocked a store member](bugs/store-digest-deadlock.md)
- [The digest of a large database depended on etcd's read buffer](bugs/store-digest-paging.md)
- [A store member whose revision had diverged stayed ready](bugs/store-diverged-revision.md)
- [The snapshot of a leader that had skipped transactions replaced intact databases](bugs/store-diverged-snapshot.md)
- [A rolled-back store member voted twice in one term](bugs/store-double-vote.md)
- [An intact member was erased after it stopped while catching up](bugs/store-erased-while-catching-up.md)
- [A full store did not exclude the images from before a forced start](bugs/store-exclusions-while-full.md)
- [An image that ended before the forced log was accepted, although it had diverged](bugs/store-forced-image-of-earlier-term.md)
- [An image of a forced member crashed both intact members](bugs/store-forced-member-image.md)
- [An absent member returned with its old data after a forced start](bugs/store-forced-start-return.md)
- [A forced start of a full store also forced later starts](bugs/store-forced-while-full.md)
- [A hung disk with the longest log blocks a restart of all members](bugs/store-hung-longest-log.md)
- [A rolled-back member's acknowledgement arrived after the leader had verified it](bugs/store-late-acknowledgement.md)
- [A damaged snapshot was accepted while the absent member returned](bugs/store-late-commit-index.md)
- [A node of a57428b leaves a room's version key behind](bugs/store-leaked-version-keys.md)
- [After a store loss, every member counted one damaged record for good](bugs/store-loss-key-damage.md)
- [A member that returned at a new address blocked the restarts of the others](bugs/store-moved-member.md)
- [A member's restart sent another member a needless snapshot](bugs/store-needless-snapshot.md)
- [During an upgrade, a store outage moved rooms to a node of a57428b (partly open)](bugs/store-outage-moves-rooms-to-old-node.md)
- [A diverged member looked intact once its damaged record was overwritten](bugs/store-overwritten-damage.md)
- [Five waits from which the store did not recover](bugs/store-recovery-waits.md)
- [A damaged store member was not repaired during a rolling upgrade](bugs/store-repair-during-upgrade.md)
- [A member never rejoined after its address was spelled differently](bugs/store-respelled-address.md)
- [Intact store members counted as copies after a rollback to 7e82ea8](bugs/store-seal.md). **Superseded** by [the restart rule](decisions/store-restart-rule.md)
- [One damaged byte of the leader crashed the member that received its snapshot](bugs/store-snapshot-crashes-receiver.md)
- [A majority never committed if one of its members needed a snapshot](bugs/store-snapshot-deadlock.md)
- [A member of the previous release installs a damaged leader's snapshot](bugs/store-snapshot-to-previous-release.md)
- [A revision that damage put out of order crashed the member that received the snapshot](bugs/store-unordered-revision.md)
- [A crash undid the promotion of a ready store member](bugs/store-unsynced-promotion.md)
- [A withheld snapshot stopped the store for good once a machine's address was lost](bugs/store-withheld-after-force-start.md)
- [A damaged leader of five kept leading beside an intact, current member](bugs/store-withholding-leader-of-five.md)
- [One idempotency key got 200 and then 404](bugs/success-then-not-found.md)
- [A sweep hid a restored store from a running node](bugs/sweep-hides-rollback.md)
- [A delayed packet after a suspension shifts an audio track's timestamps (open)](bugs/timestamp-shift-after-a-suspension.md)
- [The TL0 index was off by one after a move](bugs/tl0-index-jump-in-a-move.md)
- [A `jti` or `iss` that is not a string invalidated a token](bugs/token-issuer-type.md)
- [A transferred canvas was not sent](bugs/transferred-canvas.md)
- [TURN credentials expired 18 hours before a session can](bugs/turn-credential-lifetime.md)
- [An unanswered ICE restart ended a live session](bugs/unanswered-ice-restart.md)
- [A publish during a store stall collapsed the send limit](bugs/uncommitted-uplink.md)
- [A leave without signaling kept the session present](bugs/unconfirmed-leave.md)
- [An unmute suppressed the keyframe of a restarted layer](bugs/unmute-suppresses-a-restarted-layer.md)
- [A Go track was unusable after an `Unpublish` that preceded its rejection](bugs/unpublish-before-rejection.md)
- [A client without a token held 4 MB of kernel memory per connection](bugs/unread-responses.md)
- [A client that no node can serve keeps moving its room](bugs/unservable-client-moves-room.md). **Superseded** by [the relay](decisions/relay.md)
- [A room stayed on a node that could not serve it](bugs/unserved-rooms.md). **Superseded** by [the relay](decisions/relay.md)
- [A node with unstable renewals does not do its share of the sweep](bugs/unstable-sweeper.md)
- [An unused token from a fast clock survives a removal](bugs/unused-token-from-fast-clock.md)
- [The browser SDK reported `connected` with a dead media path](bugs/unverified-media-path.md)
- [The verification of a limit paused video under random loss](bugs/verification-under-random-loss.md)
- [Video flapped under a limit, or never returned](bugs/video-flapping.md)
- [A browser's video gained on its audio at each move to a faster path](bugs/video-gains-at-each-faster-path.md)
- [A browser's video leads its audio after a move to a faster path (open)](bugs/video-lead-after-a-faster-path.md)
- [The wait of a planned move shifted a track's timestamps](bugs/wait-shifts-the-timestamps.md)
- [A join that the room would refuse got no answer if it could not reach the owner](bugs/waiting-join-not-refused.md)
- [A node with a waiting client took a crashed owner's room from the standby](bugs/waiting-node-overtakes-standby.md)
- [Dead connections stopped a node's webhooks](bugs/webhook-connections.md)
- [Webhooks were dropped although the receiver worked, or soon would](bugs/webhook-drops.md)
