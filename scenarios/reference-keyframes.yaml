# Keyframe bursts: every 2 s a tenth of 800 participants change address, so every camera that they watch sends a keyframe. Needs 32 cores.
name: reference-keyframes
duration: 12s
cluster: {nodes: 1, store_members: 3}
media:
  audio: {kbps: 32, packets_per_second: 50}
  video: {kbps: 150, fps: 15}
  size_variation: 0
rooms:
  # The reference load: 800 participants and 426,000 packets/s out.
  - &common {name: reference-2, count: 60, size: 2, node: 0, join_over: 5s, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
  - {<<: *common, name: reference-5, count: 40, size: 5}
  - {<<: *common, name: reference-12, count: 20, size: 12}
  - {<<: *common, name: reference-40, count: 6, size: 40}
events:
  - &switch {at: 1s, action: switch_network, fraction: 0.1, gap: 0s}
  - {<<: *switch, at: 3s}
  - {<<: *switch, at: 5s}
  - {<<: *switch, at: 7s}
  - {<<: *switch, at: 9s}
