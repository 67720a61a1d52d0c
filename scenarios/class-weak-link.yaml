# A whole class on links of 1 Mbit/s. Needs 8 cores.
name: class-weak-link
duration: 60s
cluster: {nodes: 2, store_members: 3}
media: {video: {kbps: 150, fps: 15}}
rooms:
  - {name: class, count: 1, size: 40, join_over: 1s, network: {rtt: 80ms, down_kbps: 1000}, publish: {audio: 1, video: 0.6}, muted_audio: 0.7}
