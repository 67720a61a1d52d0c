# One node with 1,600 participants and no fault: packets per CPU-second, delay and memory. Needs 32 cores.
name: reference-double
duration: 20s
cluster: {nodes: 2, store_members: 3}
media:
  audio: {kbps: 32, packets_per_second: 50}
  video: {kbps: 150, fps: 15}
  size_variation: 0
rooms:
  # Twice the reference load: 1,600 participants and 852,000 packets/s out.
  - &common {name: reference-2, count: 120, size: 2, node: 0, join_over: 10s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
  - {<<: *common, name: reference-5, count: 80, size: 5}
  - {<<: *common, name: reference-12, count: 40, size: 12}
  - {<<: *common, name: reference-40, count: 12, size: 40}
