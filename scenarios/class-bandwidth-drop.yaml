# A quarter of a class drops to 1 Mbit/s for 20 s, and then gets its video back. Needs 8 cores.
name: class-bandwidth-drop
duration: 50s
cluster: {nodes: 2, store_members: 3}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - {name: class, count: 1, size: 40, network: {rtt: 80ms}, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
events:
  - {at: 3s, action: limit_bandwidth, fraction: 0.25, down_kbps: 1000, for: 20s}
