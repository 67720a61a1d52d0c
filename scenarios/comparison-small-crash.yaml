# comparison-crash with 10 participants, to try bench/livekit on 2 cores.
name: comparison-small-crash
duration: 5s
cluster: {nodes: 2, store_members: 3}
media:
  audio: {kbps: 32, packets_per_second: 50}
  video: {kbps: 150, fps: 15}
  size_variation: 0
rooms:
  - {name: comparison-5, count: 2, size: 5, node: 0, join_over: 1s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
events:
  - {at: 2s, action: kill_node, node: 0}
