# node-0 can send about half of its media. Audio loss should be under 1% after 2 s, and rooms should leave at a pace.
name: full-link
duration: 30s
cluster: {nodes: 4, store_members: 3, node_cores: 2}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - &group {name: target, count: 8, size: 5, node: 0, publish: {audio: 1, video: 0.6}, muted_audio: 0.6, changes_per_minute: 2, network: {rtt: 60ms, jitter: 10ms}}
  - {<<: *group, name: other1, count: 3, node: 1}
  - {<<: *group, name: other2, count: 3, node: 2}
  - {<<: *group, name: other3, count: 3, node: 3}
events:
  - {at: 4s, action: limit_node_link, node: 0, down_kbps: 9000, for: 12s}
