# The owner of one room loses each direction to its peers and to its clients in turn.
name: one-way-partitions
duration: 50s
cluster: {nodes: 4, store_members: 3, node_cores: 2}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - &group {name: target, count: 8, size: 5, node: 0, publish: {audio: 1, video: 0.6}, muted_audio: 0.6, changes_per_minute: 2, network: {rtt: 60ms, jitter: 10ms}}
  - {<<: *group, name: other1, count: 3, node: 1}
  - {<<: *group, name: other2, count: 3, node: 2}
  - {<<: *group, name: other3, count: 3, node: 3}
events:
  - {at: 4s, action: partition_node, node: {owner_of: target-0}, from: [peers], direction: outgoing, for: 6s}
  - {at: 14s, action: partition_node, node: {owner_of: target-0}, from: [peers], direction: incoming, for: 6s}
  - {at: 24s, action: partition_node, node: {owner_of: target-0}, from: [clients], direction: outgoing, for: 6s}
  - {at: 34s, action: partition_node, node: {owner_of: target-0}, from: [clients], direction: incoming, for: 6s}
