# One in 15 fdatasync calls takes 350 ms. Two of three nodes stop responding 6 s apart.
name: pair-slow-disk-pauses
duration: 32s
cluster: {nodes: 3, store_members: 3, fsync_delay: {duration: 350ms, every: 15}}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - {name: room, node: 0, count: 3, size: 2, publish: {audio: 1}}
events:
  - {at: 2s, action: pause_node, node: 0, for: 30s}
  - {at: 8s, action: pause_node, node: busiest, for: 24s}
