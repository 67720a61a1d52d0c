# A crash, a pause, a new store leader and the loss of six nodes under 45,000 participants. Needs 128 cores and 64 GiB.
name: peak-faults
duration: 120s
cluster: {nodes: 60, store_members: 3, node_cores: 8, node_capacity: 40000}
media: {video: {kbps: 150, fps: 15}, size_variation: 0}
rooms:
  # The reference load, with full media: 800 participants and 426,000 packets/s out. It makes no changes, which would lower that rate.
  - &reference {name: reference-2, count: 60, size: 2, node: 0, join_over: 10s, end_at: 20s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
  - {<<: *reference, name: reference-5, count: 40, size: 5}
  - {<<: *reference, name: reference-12, count: 20, size: 12}
  - {<<: *reference, name: reference-40, count: 6, size: 40}
  # After the crash, the same load on node 1 replaces it.
  - &second {<<: *reference, name: second-reference-2, node: 1, start_at: 20s, end_at: 120s}
  - {<<: *second, name: second-reference-5, count: 40, size: 5}
  - {<<: *second, name: second-reference-12, count: 20, size: 12}
  - {<<: *second, name: second-reference-40, count: 6, size: 40}
  # 44,200 participants with THINNED MEDIA. Their sessions, transports, standbys and subscriptions are real,
  # but only one per room sends, at 2.5 packets/s per track.
  - &thinned {name: thinned-2, count: 1800, size: 2, silent: 0.5, join_over: 60s, publish: {audio: 1, video: 0.6},
      changes_per_minute: 2, change_skew: 0.5, media: {audio: {kbps: 1, packets_per_second: 2.5}, video: {kbps: 2, fps: 2.5}}}
  - {<<: *thinned, name: thinned-5, count: 2000, size: 5, silent: 0.8}
  - {<<: *thinned, name: thinned-12, count: 1870, size: 12, silent: 0.9166667}
  - {<<: *thinned, name: thinned-40, count: 204, size: 40, silent: 0.975}
events:
  - {at: 5s, action: kill_node, node: 0, restart_after: 10s}
  - {at: 40s, action: pause_node, node: 1, for: 10s}
  - {at: 65s, action: kill_store_member, member: leader, restart_after: 10s}
  - &loss {at: 90s, action: kill_node, node: 2, restart_after: 20s}
  - {<<: *loss, node: 3}
  - {<<: *loss, node: 4}
  - {<<: *loss, node: 5}
  - {<<: *loss, node: 6}
  - {<<: *loss, node: 7}
