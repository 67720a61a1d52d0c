# Three cells form one service. A node of one crashes, and then the store of another stops for 4 s.
name: cells
duration: 16s
cluster: {nodes: 6, cells: 3, store_members: 3}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - {name: pairs, count: 18, size: 2, join_over: 2s, publish: {audio: 1, video: 0.6}, muted_audio: 0.5, changes_per_minute: 10, network: {rtt: 30ms}}
  - {name: groups, count: 6, size: 5, join_over: 2s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7, changes_per_minute: 10, network: {rtt: 30ms}}
events:
  - {at: 2s, action: kill_node, node: 0, restart_after: 3s}
  - {at: 9s, action: pause_store_member, member: 1, for: 4s}
