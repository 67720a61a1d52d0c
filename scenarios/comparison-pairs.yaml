# 200 video calls of two, where few packets share a send, for the comparison in bench/livekit. Needs 32 cores.
name: comparison-pairs
duration: 8s
cluster: {nodes: 2, store_members: 3}
media:
  audio: {kbps: 32, packets_per_second: 50}
  video: {kbps: 1200, fps: 30}
  size_variation: 0
rooms:
  - {name: comparison-2, count: 200, size: 2, node: 0, join_over: 3s, publish: {audio: 1, video: 1}}
