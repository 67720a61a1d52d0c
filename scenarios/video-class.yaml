# A class of 40 with simulcast cameras at 720p, on links of 5 Mbit/s. Everyone pins the tutor. Needs 8 cores.
name: video-class
duration: 30s
cluster: {nodes: 2, store_members: 1}
media: {encoder: browser, video: {kbps: 1500, fps: 30, layers: 3}}
rooms:
  - {name: class, size: 40, join_over: 8s, publish: {audio: 1, video: 1}, muted_audio: 0.9, pin_first: true, max_height: 180, network: {rtt: 70ms, down_kbps: 5000}}
