# The node with the reference load is cut off from the store, its peers and its clients. Needs 32 cores.
name: reference-partition
duration: 15s
cluster: {nodes: 4, store_members: 3}
media:
  audio: {kbps: 32, packets_per_second: 50}
  video: {kbps: 150, fps: 15}
  size_variation: 0
rooms:
  # The reference load: 800 participants and 426,000 packets/s out.
  - &common {name: reference-2, count: 60, size: 2, node: 0, join_over: 5s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
  - {<<: *common, name: reference-5, count: 40, size: 5}
  - {<<: *common, name: reference-12, count: 20, size: 12}
  - {<<: *common, name: reference-40, count: 6, size: 40}
  # The comparison load on each survivor: 269 participants.
  - {<<: *common, name: survivor1-2, count: 20, size: 2, node: 1}
  - {<<: *common, name: survivor1-5, count: 13, size: 5, node: 1}
  - {<<: *common, name: survivor1-12, count: 7, size: 12, node: 1}
  - {<<: *common, name: survivor1-40, count: 2, size: 40, node: 1}
  - {<<: *common, name: survivor2-2, count: 20, size: 2, node: 2}
  - {<<: *common, name: survivor2-5, count: 13, size: 5, node: 2}
  - {<<: *common, name: survivor2-12, count: 7, size: 12, node: 2}
  - {<<: *common, name: survivor2-40, count: 2, size: 40, node: 2}
  - {<<: *common, name: survivor3-2, count: 20, size: 2, node: 3}
  - {<<: *common, name: survivor3-5, count: 13, size: 5, node: 3}
  - {<<: *common, name: survivor3-12, count: 7, size: 12, node: 3}
  - {<<: *common, name: survivor3-40, count: 2, size: 40, node: 3}
events:
  - {at: 5s, action: partition_node, from: [store, peers, clients], node: 0, for: 5s}
