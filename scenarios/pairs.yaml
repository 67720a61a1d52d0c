# 400 two-person rooms, where few packets share a subscriber. Needs 32 cores.
name: pairs
duration: 15s
cluster: {nodes: 2, store_members: 3}
media: {video: {kbps: 150, fps: 15}, size_variation: 0}
rooms:
  - {name: pair, count: 400, size: 2, node: 0, join_over: 5s, publish: {audio: 1, video: 1}}
