# A crash and a pause of a node with the full reference load, among 60 nodes. The other rooms are a twentieth of the
# peak's, so that one machine can run it. Needs 32 cores.
name: peak-single-faults
duration: 40s
cluster: {nodes: 60, store_members: 3, node_cores: 8, node_capacity: 40000}
media: {video: {kbps: 150, fps: 15}, size_variation: 0}
rooms:
  - &reference {name: reference-2, count: 60, size: 2, node: 0, join_over: 10s, end_at: 15s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
  - {<<: *reference, name: reference-5, count: 40, size: 5}
  - {<<: *reference, name: reference-12, count: 20, size: 12}
  - {<<: *reference, name: reference-40, count: 6, size: 40}
  # After the crash, the same load on node 1 replaces it.
  - &second {<<: *reference, name: second-reference-2, node: 1, start_at: 15s, end_at: 40s}
  - {<<: *second, name: second-reference-5, count: 40, size: 5}
  - {<<: *second, name: second-reference-12, count: 20, size: 12}
  - {<<: *second, name: second-reference-40, count: 6, size: 40}
  # THINNED MEDIA: only one participant per room sends, at 2.5 packets/s per track.
  - &thinned {name: thinned-2, count: 90, size: 2, silent: 0.5, join_over: 10s, publish: {audio: 1, video: 0.6},
      changes_per_minute: 2, change_skew: 0.5, media: {audio: {kbps: 1, packets_per_second: 2.5}, video: {kbps: 2, fps: 2.5}}}
  - {<<: *thinned, name: thinned-5, count: 100, size: 5, silent: 0.8}
  - {<<: *thinned, name: thinned-12, count: 94, size: 12, silent: 0.9166667}
  - {<<: *thinned, name: thinned-40, count: 10, size: 40, silent: 0.975}
events:
  - {at: 5s, action: kill_node, node: 0, restart_after: 5s}
  - {at: 30s, action: pause_node, node: 1, for: 5s}
