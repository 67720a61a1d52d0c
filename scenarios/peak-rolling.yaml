# All 60 nodes restart in turn under 45,000 participants. Needs 128 cores and 64 GiB.
# The restarts take 4 minutes, and the phase cuts them off after 5.
name: peak-rolling
duration: 305s
cluster: {nodes: 60, store_members: 3, node_cores: 8, node_capacity: 40000}
media: {video: {kbps: 150, fps: 15}, size_variation: 0}
rooms:
  # The reference load, with full media: 800 participants and 426,000 packets/s out. It makes no changes, which would lower that rate.
  - &reference {name: reference-2, count: 60, size: 2, node: 0, join_over: 60s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
  - {<<: *reference, name: reference-5, count: 40, size: 5}
  - {<<: *reference, name: reference-12, count: 20, size: 12}
  - {<<: *reference, name: reference-40, count: 6, size: 40}
  # 44,200 participants with THINNED MEDIA. Their sessions, transports, standbys and subscriptions are real,
  # but only one per room sends, at 2.5 packets/s per track.
  - &thinned {name: thinned-2, count: 1800, size: 2, silent: 0.5, join_over: 60s, publish: {audio: 1, video: 0.6},
      changes_per_minute: 2, change_skew: 0.5, media: {audio: {kbps: 1, packets_per_second: 2.5}, video: {kbps: 2, fps: 2.5}}}
  - {<<: *thinned, name: thinned-5, count: 2000, size: 5, silent: 0.8}
  - {<<: *thinned, name: thinned-12, count: 1870, size: 12, silent: 0.9166667}
  - {<<: *thinned, name: thinned-40, count: 204, size: 40, silent: 0.975}
events:
  - {at: 5s, action: rolling_restart, interval: 4s}
