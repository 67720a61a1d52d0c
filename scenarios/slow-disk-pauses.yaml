# One in 15 fdatasync calls takes 350 ms. Two of four nodes stop responding 5 s apart.
name: slow-disk-pauses
duration: 35s
cluster: {nodes: 4, store_members: 3, fsync_delay: {duration: 350ms, every: 15}}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - {name: room, count: 20, size: 5, node: 0, publish: {audio: 1, video: 0.6}, network: {rtt: 60ms, jitter: 10ms}, changes_per_minute: 4}
  - {name: late, count: 12, size: 5, publish: {audio: 1, video: 0.6}, network: {rtt: 60ms, jitter: 10ms}, start_at: 12s}
events:
  - {at: 5s, action: pause_node, node: 0, for: 30s}
  - {at: 10s, action: pause_node, node: 1, for: 25s}
