# A room's owner fails 1 s after its standby, and later 1 s after its previous owner. Media should return within 1 s.
name: second-fault
duration: 36s
cluster: {nodes: 4, store_members: 3, node_cores: 2}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - &group {name: target, count: 8, size: 5, node: 0, publish: {audio: 1, video: 0.6}, muted_audio: 0.6, changes_per_minute: 2, network: {rtt: 60ms, jitter: 10ms}}
  - {<<: *group, name: other1, count: 3, node: 1}
  - {<<: *group, name: other2, count: 3, node: 2}
  - {<<: *group, name: other3, count: 3, node: 3}
events:
  - {at: 4s, action: kill_node, node: {standby_of: target-0}, restart_after: 4s}
  - {at: 5s, action: kill_node, node: {owner_of: target-0}, restart_after: 4s}
  - {at: 18s, action: pause_node, node: {owner_of: target-0}, for: 5s}
  - {at: 19s, action: pause_node, node: {owner_of: target-0}, for: 5s}
