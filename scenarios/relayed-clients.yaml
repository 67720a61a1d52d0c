# A quarter of the clients of 12 rooms lose their owner for 8 s, and are relayed. No room should move.
name: relayed-clients
duration: 25s
cluster: {nodes: 3, store_members: 3}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - {name: room, count: 12, size: 5, node: 0, publish: {audio: 1, video: 0.6}, muted_audio: 0.4, network: {rtt: 60ms, jitter: 10ms}, changes_per_minute: 4}
events:
  - {at: 3s, action: block_node, node: 0, fraction: 0.25, for: 8s}
