# Ten minutes without a fault on a machine that is about 85% busy: no room may move. Needs 32 cores.
name: reference-busy
duration: 10m
cluster: {nodes: 4, store_members: 3}
media:
  audio: {kbps: 32, packets_per_second: 50}
  video: {kbps: 150, fps: 15}
  size_variation: 0
rooms:
  # The reference load on each node: 800 participants and 426,000 packets/s out.
  - &common {name: reference-2, count: 60, size: 2, node: 0, join_over: 60s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
  - {<<: *common, name: reference-5, count: 40, size: 5}
  - {<<: *common, name: reference-12, count: 20, size: 12}
  - {<<: *common, name: reference-40, count: 6, size: 40}
  - {<<: *common, name: reference1-2, count: 60, size: 2, node: 1}
  - {<<: *common, name: reference1-5, count: 40, size: 5, node: 1}
  - {<<: *common, name: reference1-12, count: 20, size: 12, node: 1}
  - {<<: *common, name: reference1-40, count: 6, size: 40, node: 1}
  - {<<: *common, name: reference2-2, count: 60, size: 2, node: 2}
  - {<<: *common, name: reference2-5, count: 40, size: 5, node: 2}
  - {<<: *common, name: reference2-12, count: 20, size: 12, node: 2}
  - {<<: *common, name: reference2-40, count: 6, size: 40, node: 2}
  - {<<: *common, name: reference3-2, count: 60, size: 2, node: 3}
  - {<<: *common, name: reference3-5, count: 40, size: 5, node: 3}
  - {<<: *common, name: reference3-12, count: 20, size: 12, node: 3}
  - {<<: *common, name: reference3-40, count: 6, size: 40, node: 3}
