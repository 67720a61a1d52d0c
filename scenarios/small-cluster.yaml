# The fixed costs of the smallest redundant cluster, with 44 participants.
name: small-cluster
duration: 15s
cluster: {nodes: 3, store_members: 3}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - &common {name: room-2, count: 6, size: 2, join_over: 2s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
  - {<<: *common, name: room-5, count: 4, size: 5}
  - {<<: *common, name: room-12, count: 1, size: 12}
