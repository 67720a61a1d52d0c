# Nodes are silently cut off from the store, their clients, their peers, and all three. Fits on 2 cores.
name: partitions
duration: 50s
cluster: {nodes: 3, store_members: 3}
media:
  audio: {kbps: 24, packets_per_second: 25}
  video: {kbps: 60, fps: 10}
rooms:
  - &common {name: first, node: 0, count: 3, size: {min: 2, max: 8}, publish: {audio: 1, video: 0.6}, muted_audio: 0.5, changes_per_minute: 12}
  - {<<: *common, name: second, node: 1}
  - {<<: *common, name: third, node: 2, network: {rtt: 80ms}}
events:
  - {at: 2s, action: partition_node, node: 0, for: 6s, from: [store]}
  - {at: 12s, action: partition_node, node: 1, for: 6s, from: [clients]}
  - {at: 22s, action: partition_node, node: 2, for: 4s, from: [peers]}
  - {at: 29s, action: partition_node, node: busiest, for: 6s, from: [store, peers, clients]}
  - {at: 40s, action: partition_node, node: busiest, for: 6s, from: [peers, clients]}
