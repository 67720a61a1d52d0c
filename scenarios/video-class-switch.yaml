# A quarter of a class switches from 20 to 1.5 Mbit/s, and back 15 s later. Needs 8 cores.
name: video-class-switch
duration: 30s
cluster: {nodes: 2, store_members: 1}
media: {encoder: browser, video: {kbps: 1500, fps: 30, layers: 3}}
rooms:
  - {name: class, size: 40, join_over: 8s, publish: {audio: 1, video: 1}, muted_audio: 0.9, pin_first: true, max_height: 180, network: {rtt: 70ms, down_kbps: 20000}}
events:
  - {at: 3s, action: limit_bandwidth, fraction: 0.25, down_kbps: 1500, for: 15s, switch: true}
