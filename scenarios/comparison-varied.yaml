# comparison-steady with varying frame sizes, which leave fewer packets of equal size to batch. Needs 32 cores.
name: comparison-varied
duration: 8s
cluster: {nodes: 2, store_members: 3}
media:
  audio: {kbps: 32, packets_per_second: 50}
  video: {kbps: 150, fps: 15}
  size_variation: 0.4
rooms:
  # The comparison load: 269 participants on node 0, with their standby connections on node 1.
  - &common {name: comparison-2, count: 20, size: 2, node: 0, join_over: 3s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
  - {<<: *common, name: comparison-5, count: 13, size: 5}
  - {<<: *common, name: comparison-12, count: 7, size: 12}
  - {<<: *common, name: comparison-40, count: 2, size: 40}
