# One zone, 4 of 12 nodes, and the store leader stop responding at once, without a TCP reset.
name: labeled-zone-power-loss
duration: 20s
cluster: {nodes: 12, zones: 3, store_members: 3}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - {name: room-2, count: 120, size: 2, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, changes_per_minute: 2, network: {rtt: 60ms}}
  - {name: room-5, count: 80, size: 5, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, changes_per_minute: 2, network: {rtt: 60ms}}
  - {name: room-12, count: 30, size: 12, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, changes_per_minute: 2, network: {rtt: 60ms}}
  - {name: room-40, count: 3, size: 40, join_over: 4s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, changes_per_minute: 2, network: {rtt: 60ms}}
events:
  - {at: 4s, action: pause_node, node: 0, for: 16s}
  - {at: 4s, action: pause_node, node: 1, for: 16s}
  - {at: 4s, action: pause_node, node: 2, for: 16s}
  - {at: 4s, action: pause_node, node: 3, for: 16s}
  - {at: 4s, action: pause_store_member, member: leader, for: 16s}
