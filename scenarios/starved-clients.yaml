# The clients of eight rooms get a fraction of the CPU time that they need, and later stall in turn. No room should move.
name: starved-clients
duration: 40s
cluster: {nodes: 4, store_members: 3, node_cores: 2}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - &group {name: target, count: 8, size: 5, node: 0, publish: {audio: 1, video: 0.6}, muted_audio: 0.6, changes_per_minute: 2, network: {rtt: 60ms, jitter: 10ms}}
  - {<<: *group, name: other1, count: 3, node: 1}
  - {<<: *group, name: other2, count: 3, node: 2}
  - {<<: *group, name: other3, count: 3, node: 3}
events:
  - {at: 4s, action: starve_clients, rooms: target, cores: 0.03, for: 12s}
  - {at: 18s, action: disconnect_clients, rooms: target, fraction: 1, for: 12s, cycle: {stop: 1500ms, run: 4500ms}}
