# node-0 gets about a third of the CPU time that it needs. Its rooms should leave at a pace, and the others lose nothing.
name: starved-node
duration: 30s
cluster: {nodes: 4, store_members: 3, node_cores: 2}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - &group {name: target, count: 8, size: 5, node: 0, publish: {audio: 1, video: 0.6}, muted_audio: 0.6, changes_per_minute: 2, network: {rtt: 60ms, jitter: 10ms}}
  - {<<: *group, name: other1, count: 3, node: 1}
  - {<<: *group, name: other2, count: 3, node: 2}
  - {<<: *group, name: other3, count: 3, node: 3}
events:
  - {at: 4s, action: starve_node, node: 0, cores: 0.06, for: 12s}
